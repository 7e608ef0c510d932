package rules

// ChainsCommands says that run takes follows, which has a device pass over a command if the one before it failed.
func (s Set) ChainsCommands() bool { return s.Version() >= 6 }

// TimesCommands says that run takes timed, joins and withdraws, and that dir gives the parameters of a built-in function, so that a program can ask.
func (s Set) TimesCommands() bool { return s.Version() >= 7 }
