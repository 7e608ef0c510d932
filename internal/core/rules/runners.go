package rules

// OffersTurns says that a turn begins only when its runner reports it, and that one runner's silence puts the idle ones in doubt.
// Before, a runner that had died or been removed while idle got authority over its next script, and counted as that script's crash.
func (s Set) OffersTurns() bool { return s.Version() >= 5 }
