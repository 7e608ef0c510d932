# Clocks that were ahead at a start passed over bookings

**How it showed.** A cluster started with most clocks up to 30 days ahead. Logical time followed them for good, and booked windows in between never opened.

**Found by.** The design journal named it as a limit, and a review of the second release confirmed it.

**Cause.** It cannot tell that from a stop of that length, and the lane that keeps time did not know the calendar.

**Fix.** After what looks like a stop of over five minutes, the leader asks its grid before the first seal. If a window lies in between, it goes on from its last seal, and treats
the clocks as a running cluster does: it names them, and jumps after a hundredth of the gap, once they are set right, or at `reprise cluster accept-clocks`.

**Tests.** `TestAStartWithClocksAheadSkipsNoBookedWindow`, `TestAStartThatSkipsNoWindowFollowsItsClocksAtOnce`, `TestAStartAfterARecoveryPassesOverBookedWindows`.

**Cost.** After a true stop with bookings in it, logical time is behind for that wait, and [devices idle](windows-run-late-after-a-stop.md). Clocks are still believed if nothing is booked in between.

**What failed.** The first version also went on from the last seal after a recovery, and so would have opened the windows of the lost stretch again. A start now follows its clocks if a topology lies after the last seal.

**Found later.** After a true stop, a window that had begun during it and was still open after the jump never opened, and its job waited for ever. The jump also moved the time at which the agent
held itself to have started, so it left that window to an earlier incarnation. With leases the grid sees to that, and the agent takes every window that it is told of: `TestNoCommandIsLeftWaitingAfterALongStop`.

Under rules without leases, agents run on while the journal is down, so going on from the last seal opened their windows again. A window that time jumped into also stayed shut there, and its job waited for ever.
Until the switch, a start therefore follows its clocks as released, even if they are ahead: `TestBeforeLeasesALongStopOpensNoWindowTwice`, `TestBeforeLeasesALongStopLeavesNoCommandWaiting`.
