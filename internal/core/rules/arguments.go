package rules

// DropsLargeArguments says that the grid lets go of a job's large arguments once it has started the job.
func (s Set) DropsLargeArguments() bool { return s.Version() >= 2 }
