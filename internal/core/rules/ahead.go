package rules

// RunsAhead says that every node can take part when a copy runs entries before they commit. No result depends on it.
func (s Set) RunsAhead() bool { return s.Version() >= 2 }
