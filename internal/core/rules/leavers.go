package rules

// PausesSchedulesOfLeavers says that a schedule misses its times while all its owner's logins have lapsed, unless the plain token that
// submitted it is still valid. Before, only a refusal paused it, which the identity provider gives only to someone who calls again.
func (s Set) PausesSchedulesOfLeavers() bool { return s.Version() >= 7 }
