package rules

// DropsBareSubmissions says that a submission which names a program that the grid lacks makes no job.
// Before, it made a refused one, and its request id then named two.
func (s Set) DropsBareSubmissions() bool { return s.Version() >= 3 }
