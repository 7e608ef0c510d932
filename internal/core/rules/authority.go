package rules

// ChargesMembers says that a job which names no project with a quota pays from one that its owner belongs to.
func (s Set) ChargesMembers() bool { return s.Version() >= 2 }

// IgnoresStrangeAgents says that a part which starts now takes no notice of an agent that never gave it a window.
func (s Set) IgnoresStrangeAgents() bool { return s.Version() >= 2 }
