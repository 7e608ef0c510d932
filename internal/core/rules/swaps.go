package rules

// SwapsVoters says that a replica of an odd lane and its successor change places by joint consensus.
// Before, both voted for a moment, in which the lane could not do without their zone.
func (s Set) SwapsVoters() bool { return s.Version() >= 7 }
