package rules

// DropsLargeArguments says that the grid lets go of a job's large arguments once it has started the job.
func (s Set) DropsLargeArguments() bool { return s.Version() >= 2 }

// SpareArgumentLevels is how much deeper than other values a job's arguments may nest. A dependent's results lie in a list in a dict.
func (s Set) SpareArgumentLevels() int {
	if s.Version() >= 5 {
		return 2
	}
	return 0
}
