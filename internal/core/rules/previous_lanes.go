package rules

// GrowsByLoad says that the cluster adds lanes by itself.
func (s Set) GrowsByLoad() bool { return s.Version() >= 7 }
