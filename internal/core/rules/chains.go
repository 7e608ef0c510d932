package rules

// ChainsCommands says that run takes follows, which has a device pass over a command if the one before it failed.
func (s Set) ChainsCommands() bool { return s.Version() >= 6 }
