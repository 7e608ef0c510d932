package rules

// SweepsGroupsOnce says that a fault which reaches a group takes only the members that no fault has terminated, and logs
// each in a record of its own. Before, every fault listed and told them all, which cost a failing group the square of its size.
func (s Set) SweepsGroupsOnce() bool { return s.Version() >= 3 }

// FailsOnce says that only a job's first failure raises a fault, which is forgotten with its jobs if it has freed no time,
// and that a job whose part 0 fails shows that error. Before, each part raised a fault, which was kept for ten minutes.
func (s Set) FailsOnce() bool { return s.Version() >= 3 }

// ShortensNotices says that an order to terminate names no devices, and that any other notice names only so many
// on which its part has lost nothing. Before, every part got the names of all on which its job had lost a window.
func (s Set) ShortensNotices() bool { return s.Version() >= 3 }

// SparesBystanders says that a process gets no more notices of other processes' losses while it has some to take, and that
// notices count as memory. Before, an outage sent every process one for each window that it reached.
func (s Set) SparesBystanders() bool { return s.Version() >= 3 }

// RestoresMailInPlace says that a restart puts a message that a process had not woken for back in its place. Before, it went first.
func (s Set) RestoresMailInPlace() bool { return s.Version() >= 3 }

// FailsAtALostShot says that a command fails at the first of its shots that the cell cannot take. Before, only the log showed the loss.
func (s Set) FailsAtALostShot() bool { return s.Version() >= 3 }

// WeighsMailAlone says that a census which is due comes before a message from outside is weighed. Before, what it freed was taken off that message's size.
func (s Set) WeighsMailAlone() bool { return s.Version() >= 3 }

// DatesOutages says that a device fault shows when its provider expects it to end, and later when it did.
func (s Set) DatesOutages() bool { return s.Version() >= 4 }

// ListsLapsesBlindly says that a lapse lists the job of a window that another fault had voided. Before, that fault could decide whether the lapse was raised, and so who its heirs were.
func (s Set) ListsLapsesBlindly() bool { return s.Version() >= 5 }
