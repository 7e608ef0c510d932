package rules

// PacksCheckpoints reports whether a checkpoint's bytes may lie outside its lane, which then holds only their names.
func (s Set) PacksCheckpoints() bool { return s.Version() >= 2 }
