package rules

// CountsNoLostTimeAsUse says that the queue does not count the time which an open window is known to have lost, whether or not a quota paid for it.
// Before, a wait for a successor or for news was refunded, but put its researcher behind others.
func (s Set) CountsNoLostTimeAsUse() bool { return s.Version() >= 7 }
