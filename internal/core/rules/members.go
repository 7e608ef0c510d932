package rules

// CoversMembers says that one amendment changes an array or schedule and all its members, and that a member has its array's faults without being listed in them.
// Before, each member needed an amendment of its own, and was an heir of each fault.
func (s Set) CoversMembers() bool { return s.Version() >= 5 }
