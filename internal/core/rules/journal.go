package rules

// ExcusesAbsentReplicas reports whether a lane's replicas may agree to do without one that is silent. Each
// must then keep its word across restarts, so no earlier release may take its place.
func (s Set) ExcusesAbsentReplicas() bool { return s.Version() >= 2 }
