package rules

// UndoesCallsOfLargeProcesses says that a public service may copy a process of any size while it has paid for earlier copies, and that the
// value of a process's last call does not count against the copy. It goes by a job's language. Before, the bound was 1 MiB, which a caller could fill.
func (s Set) UndoesCallsOfLargeProcesses() bool { return s.Version() >= 7 }

// UndoesCallsByTheirChanges says that a public service notes the changes of a step for which it makes no copy, and takes them back if
// the step fails. It goes by a job's language. Before, such a failure ended the service.
func (s Set) UndoesCallsByTheirChanges() bool { return s.Version() >= 7 }
