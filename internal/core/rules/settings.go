package rules

// ShowsSettings says that a program gets, with each result of a command, the settings that its device reported for it.
func (s Set) ShowsSettings() bool { return s.Version() >= 4 }
