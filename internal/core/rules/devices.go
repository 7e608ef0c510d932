package rules

// ListsDevices says that a cell tells the grid from which devices it has had results, and under which settings.
func (s Set) ListsDevices() bool { return s.Version() >= 4 }

// ListsSpreadDevices says that a window whose results are spread lists its device once it has opened. Before, only a result in the holder's part did.
func (s Set) ListsSpreadDevices() bool { return s.Version() >= 5 }
