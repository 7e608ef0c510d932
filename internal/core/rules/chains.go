package rules

// ChainsCommands says that run takes follows, which has a device pass over a command if the one before it failed, and timed.
func (s Set) ChainsCommands() bool { return s.Version() >= 6 }

// ListsParameters says that dir gives those of a built-in function, so that a program can ask whether run takes timed.
func (s Set) ListsParameters() bool { return s.Version() >= 6 }
