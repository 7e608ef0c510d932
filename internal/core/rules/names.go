package rules

// KeepsFirstNames reports whether a person has one name, and gets none that is in use.
// Before, they could take many, among them a project's, or that of another issuer's person.
func (s Set) KeepsFirstNames() bool { return s.Version() >= 5 }
