package rules

// KeepsFirstNames reports whether a person has one name, and gets none that is in use.
// Before, they could take many, among them a project's, or that of another issuer's person.
func (s Set) KeepsFirstNames() bool { return s.Version() >= 5 }

// LimitsPlainTokens reports whether the jobs of a plain token take results through a login's projects only while one is valid.
func (s Set) LimitsPlainTokens() bool { return s.Version() >= 5 }

// EndsProjectsWithLogins says that no job takes results through a login's projects once its owner's last login has ended. Before, a login's job did.
func (s Set) EndsProjectsWithLogins() bool { return s.Version() >= 6 }

// SpareLogins is how many of a person's revoked logins do not count against their limit. Before, all did.
func (s Set) SpareLogins() int {
	if s.Version() >= 5 {
		return 240
	}
	return 0
}
