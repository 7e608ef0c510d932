package rules

// KeepsMailApart says that waiting messages from outside a cell, and the calls that it has yet to answer, are not held against
// its program's memory limit, and that those calls have a bound of their own. Before, a caller could end a service with either.
func (s Set) KeepsMailApart() bool { return s.Version() >= 3 }

// LeavesRoomForResults says that waiting calls and client messages take none of the room for a job's results, answers and
// messages between its parts. Before, all had one room, so a caller that kept it full destroyed those.
func (s Set) LeavesRoomForResults() bool { return s.Version() >= 3 }

// RefundsRefusals says that a cell gets back the fuel that a refused call or client message cost it. Before, enough of them stopped its processes.
func (s Set) RefundsRefusals() bool { return s.Version() >= 3 }

// DropsOrphanedCalls says that a restart closes the call with a timeout in which a process waited.
// Before, it stayed open without its timeout, and could hold up a finish for an hour.
func (s Set) DropsOrphanedCalls() bool { return s.Version() >= 3 }

// CutsStreamsBlindly says that whether a shot meets mailbox_full depends only on the messages before it, since the last to come may overfill the room.
// Before, a stream was likelier to be cut at a large shot, so going on with it biased the sample.
func (s Set) CutsStreamsBlindly() bool { return s.Version() >= 5 }

// FailsAtAnUntakenShot says that an open command fails if a process ends with one of its shots in its mailbox. Before, only the log showed the loss.
func (s Set) FailsAtAnUntakenShot() bool { return s.Version() >= 5 }

// UndoesLargeCalls says that a large call fails alone if its step meets a limit. Before, that could end the service.
func (s Set) UndoesLargeCalls() bool { return s.Version() >= 5 }

// GathersCrossings says that a lane marks the crossings between parts that are followed by another in their entry, and that a cell
// keeps what those cause for the next. Before, each caused crossings of its own, so a split job had one for nearly every message.
func (s Set) GathersCrossings() bool { return s.Version() >= 7 }
