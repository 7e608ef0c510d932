package rules

// ForgetsStampedCrossings says that while no epoch settles, a copy may forget a crossing once it is stamped, and that a lane says how far
// its stamps have come. Before, only the copies could tell a new leader, so they kept every crossing, and their cells had to wait.
func (s Set) ForgetsStampedCrossings() bool { return s.Version() >= 7 }
