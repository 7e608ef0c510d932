package rules

// ShowsLaterSettings says that a command's outcome has the settings that its device had come to by then, if those changed while it ran.
func (s Set) ShowsLaterSettings() bool { return s.Version() >= 6 }
