package rules

// StopsRepeats says that a recovery or a restore is logged as a fault, and that a job which it set back gets no more device
// time. Before, such a job went on, and could run again the commands of the stretch that was lost.
func (s Set) StopsRepeats() bool { return s.Version() >= 3 }

// LeapsIDs says that a recovery or a restore skips a random number of ids of jobs and faults. Before, those of the lost stretch were given out again.
func (s Set) LeapsIDs() bool { return s.Version() >= 4 }
