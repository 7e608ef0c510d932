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

// LendsWithinNeeds says that a booking with needs gets a lent device only if that met them in the rerun. Before, its needs were ignored.
func (s Set) LendsWithinNeeds() bool { return s.Version() >= 5 }

// StartsPartsTogether says that each part's last instalment is empty, and comes once all parts have their loans. Before, a part
// ran as soon as it had its own, and its messages to the others found no process.
func (s Set) StartsPartsTogether() bool { return s.Version() >= 5 }

// KeepsSeenHandles says that a reservation keeps its handle once book has returned. Before, a stand-in without a command lost it at its second request.
func (s Set) KeepsSeenHandles() bool { return s.Version() >= 5 }

// ForgivesLentRestarts says that a borrowed outcome clears the count of its process's last supervisor.
// Before, failures that had been hours apart came at once, and ended a continuation of a job that had succeeded.
func (s Set) ForgivesLentRestarts() bool { return s.Version() >= 5 }

// LendsInOrder says that a command borrows nothing while an earlier one of its process waits for its device. Before, its outcome overtook that one's.
func (s Set) LendsInOrder() bool { return s.Version() >= 5 }
