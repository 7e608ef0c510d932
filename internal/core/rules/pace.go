package rules

// PacesCells says that a cell spends its saved fuel no faster than a core could, and that a worker which is
// short of cores can have that pace lowered. Before, a cell could spend seconds of fuel in one epoch, whose hash waited.
func (s Set) PacesCells() bool { return s.Version() >= 2 }
