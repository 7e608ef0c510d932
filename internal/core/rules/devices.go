package rules

// ListsDevices says that a cell tells the grid from which devices it has had results, and under which settings.
func (s Set) ListsDevices() bool { return s.Version() >= 4 }
