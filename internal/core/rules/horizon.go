package rules

// HasHorizon says that history can expire, and that jobs can be put on hold.
func (s Set) HasHorizon() bool { return s.Version() >= 4 }
