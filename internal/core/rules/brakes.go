package rules

// BrakesSenders says that a cell which is far behind can be made to send next to nothing to other cells, until it has caught up.
// Before, it owed its lane all the messages of every epoch that it was late for, and a flood never caught up.
func (s Set) BrakesSenders() bool { return s.Version() >= 7 }
