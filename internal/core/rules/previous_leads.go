package rules

// ForwardsForAgents says that every follower can stand in for a leader that an agent cannot reach. Before, each must have shown that it can.
func (s Set) ForwardsForAgents() bool { return s.Version() >= 6 }
