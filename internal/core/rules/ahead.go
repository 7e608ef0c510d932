package rules

// SparesLeaders says that a cluster founded with nodes to spare gives each lane's first leader a node to itself.
func (s Set) SparesLeaders() bool { return s.Version() >= 2 }
