package rules

// UndoesFailedCalls says that in a service which allows other researchers, a call fails alone if its step has an error that would end the job.
// It goes by a job's language. Before, only a large call that met a limit did.
func (s Set) UndoesFailedCalls() bool { return s.Version() >= 6 }

// KeepsUndoneDeadlines says that a recv keeps its timeout when the step that took any call is undone. Before, only a large call's did.
func (s Set) KeepsUndoneDeadlines() bool { return s.Version() >= 7 }
