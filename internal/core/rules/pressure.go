package rules

// SteersJobs says that the grid skips job numbers to keep new jobs out of the lanes that the control lane's leader
// has found heavy. Before, the lanes took turns whatever their load.
func (s Set) SteersJobs() bool { return s.Version() >= 2 }
