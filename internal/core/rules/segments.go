package rules

// BoundsSegments says that the ledger at a segment's end leaves out the digests and balances of unchained epochs if those are many, and always in an index.
// Before, every segment repeated them, so a stalled lane filled the others' disks with the square of the time.
func (s Set) BoundsSegments() bool { return s.Version() >= 7 }
