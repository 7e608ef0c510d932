package rules

// SteersJobs says that the grid skips job numbers to keep new jobs out of the lanes that the control lane's leader
// has found heavy. Before, the lanes took turns whatever their load.
func (s Set) SteersJobs() bool { return s.Version() >= 2 }

// SteersEveryPart says that no part of a new job goes to a silent lane, if some number avoids that. Before, only the first part was kept out.
func (s Set) SteersEveryPart() bool { return s.Version() >= 4 }
