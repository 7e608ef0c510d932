package rules

// KeepsMailApart says that waiting messages from outside a cell, and the calls that it has yet to answer, are not held against
// its program's memory limit, and that those calls have a bound of their own. Before, a caller could end a service with either.
func (s Set) KeepsMailApart() bool { return s.Version() >= 3 }
