package rules

// CountsSeedsFromZero says that an array whose seed stands for 0 gives item N the seed N. Before, it counted on from the stand-in.
func (s Set) CountsSeedsFromZero() bool { return s.Version() >= 7 }
