package rules

// LeapsIDs says that a recovery or a restore skips a random number of ids of jobs and faults. Before, those of the lost stretch were given out again.
func (s Set) LeapsIDs() bool { return s.Version() >= 4 }

// EndsSetBackScripts says that a loss terminates each submitted script that it sets back. Before, that waited for ever, and so did its array or schedule.
func (s Set) EndsSetBackScripts() bool { return s.Version() >= 5 }

// StopsSuspectsBlindly says that a loss terminates a job for any window in the calendar, and names one that had only waited for its device.
// Before, outages decided both, and so who the heirs of the loss were.
func (s Set) StopsSuspectsBlindly() bool { return s.Version() >= 5 }
