package rules

// PausesSchedulesOfLeavers says that a schedule misses its times while all its owner's logins have lapsed, unless the plain token that
// submitted it is still valid. Before, only a refusal paused it, which the identity provider gives only to someone who calls again.
func (s Set) PausesSchedulesOfLeavers() bool { return s.Version() >= 7 }

// SpendsTokensOfRemovedNodes says that the topology has the token by which each node joined, and that the token of one that is
// removed lets no more in. Before, a removed machine could come back under a new name.
func (s Set) SpendsTokensOfRemovedNodes() bool { return s.Version() >= 7 }
