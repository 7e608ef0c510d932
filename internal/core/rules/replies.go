package rules

// AnswersForReplies says that every relay confirms replies, and passes on how far a shard's are delivered. So a copy
// may hold verification back for its replies, and tell of a loss if it hears nothing of its predecessors'. It changes no record.
func (s Set) AnswersForReplies() bool { return s.Version() >= 3 }
