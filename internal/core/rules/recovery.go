package rules

// LeapsIDs says that a recovery or a restore skips a random number of ids of jobs and faults. Before, those of the lost stretch were given out again.
func (s Set) LeapsIDs() bool { return s.Version() >= 4 }
