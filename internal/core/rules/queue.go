package rules

// QueuesFairly says that a request may wait in the fair queue, and say what it needs of a device. So that no booking gets round that queue,
// an owner's further windows leave gaps, stated times are bounded, and each is charged to the period in which it lies.
func (s Set) QueuesFairly() bool { return s.Version() >= 4 }

// MovesUpSooner says that a window which its program waits for moves into gaps under a second, and in its last second too.
func (s Set) MovesUpSooner() bool { return s.Version() >= 4 }

// MovesWithNotice says that no window moves so near that it could be over before its agent has heard.
func (s Set) MovesWithNotice() bool { return s.Version() >= 4 }

// ResumesWithinNeeds says that a booking takes the place of a lost window only on a device that meets its needs.
func (s Set) ResumesWithinNeeds() bool { return s.Version() >= 5 }

// TellsUnpaidWaits says that a cell tells the grid while a window that no quota has paid for waits for its device. Before, that counted as use.
func (s Set) TellsUnpaidWaits() bool { return s.Version() >= 5 }

// ResumesInKind says that what is left of a booked window stays one of its kind, though it is asked for at a stated time.
// Before, it counted against its owner's stated hours, and so a long one was refused.
func (s Set) ResumesInKind() bool { return s.Version() >= 5 }

// RechargesStatedTimes says that a change of a quota's period charges each stated time that is still to come to its new period.
// Before, one that was booked within its own period stayed in the present one, and others went by the hour of their start.
func (s Set) RechargesStatedTimes() bool { return s.Version() >= 5 }

// WeighsGaps says that a booker's gap grows with the share that the first request has over theirs. Before, any booker could take half of a device.
func (s Set) WeighsGaps() bool { return s.Version() >= 5 }

// CountsRivals says that a booker's gap grows with the shares of all who wait and have a better right. Before, one of many equals could take half of a device.
func (s Set) CountsRivals() bool { return s.Version() >= 5 }

// ForetellsExpress says that a request's place counts the express requests of those who have used more. Before, it left them out.
func (s Set) ForetellsExpress() bool { return s.Version() >= 5 }

// CountsSpoiltHoles says that a stated time which would pass a request counts as long as that request, up to an hour. Before, it counted as nothing.
func (s Set) CountsSpoiltHoles() bool { return s.Version() >= 5 }
