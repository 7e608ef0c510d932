package rules

// KeepsCalendars says that a job which a loss has set back keeps the windows that cannot have been open, and that its owner can confirm it.
// Before, any window terminated it.
func (s Set) KeepsCalendars() bool { return s.Version() >= 7 }
