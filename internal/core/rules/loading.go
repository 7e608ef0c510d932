package rules

// LoadsExactly says that no decision depends on what a checkpoint leaves out, and that no release has loaded one amiss.
// Under semantics 4, the gap before a window could begin in the next 10 ms, of which a checkpoint does not say whether they are free.
// And 6b0dee3a loaded a service without its callers of lower ids. So that journal may show where its grid was loaded.
func (s Set) LoadsExactly() bool { return s.Version() != 4 }
