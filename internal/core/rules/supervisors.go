package rules

// SharesSupervisors says that a supervisor which is like the last takes no memory, but for its recent restarts. Before, each took
// room for all that it allowed, for good. It goes by a job's language.
func (s Set) SharesSupervisors() bool { return s.Version() >= 5 }
