package rules

// NamesTellers says that word of a lineage's end names the journal nodes that it comes from, so that a removed node's counts nowhere.
// Before, it counted once any node that had missed the removal passed it on.
func (s Set) NamesTellers() bool { return s.Version() >= 6 }
