package rules

// CopiesWhileServing says that a restore may leave its copy of the history to the cluster. An earlier release would neither make it nor warn of it.
func (s Set) CopiesWhileServing() bool { return s.Version() >= 7 }
