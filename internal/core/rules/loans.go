package rules

// KeepsLentDevices says that a borrowed outcome answers only a command in a window of its own device, and that a loan
// says which process got what. Its results wait unread, outside the mailboxes' room. Before, any device that the booking allowed would do, and any process.
func (s Set) KeepsLentDevices() bool { return s.Version() >= 3 }

// BooksQueuedStandIns says that a process's first command without an outcome also books its later stand-ins, and that those of
// one device expire one after another. Before, they ended together, while it waited.
func (s Set) BooksQueuedStandIns() bool { return s.Version() >= 3 }

// LendsExactly says that an outcome which names a process answers only that process's command at that position, and that a job
// reports the outcomes that it left unused. Before, a command that its own entry did not answer could take another's.
func (s Set) LendsExactly() bool { return s.Version() >= 4 }
