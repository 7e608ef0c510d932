package rules

// RunsAhead says that every node can take part when a copy runs entries before they commit. No result depends on it.
func (s Set) RunsAhead() bool { return s.Version() >= 2 }

// SparesLeaders says that a cluster founded with nodes to spare gives each lane's first leader a node to itself.
func (s Set) SparesLeaders() bool { return s.Version() >= 2 }
