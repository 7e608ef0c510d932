package rules

// ForwardsForAgents says that every follower can stand in for a leader that an agent cannot reach. Before, the lead moved on that agent's word.
func (s Set) ForwardsForAgents() bool { return s.Version() >= 6 }
