package rules

// SumsOutboxes says that copies compare a checkpoint's outbox by the sum of its crossings' marks, so that one which
// is far behind need not keep the crossings that have arrived. Before, they compared a hash of all its bytes.
func (s Set) SumsOutboxes() bool { return s.Version() >= 3 }
