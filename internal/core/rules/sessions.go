package rules

// MarksForgottenJobs says that a lane can forget the sessions of an ended job within seconds, and keeps a mark that it has.
// Before, it kept each for ten minutes.
func (s Set) MarksForgottenJobs() bool { return s.Version() >= 6 }
