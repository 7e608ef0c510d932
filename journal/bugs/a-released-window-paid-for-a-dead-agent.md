# A window that was given up paid for a dead agent

**How it showed.** An agent was paused or killed for 4.2 s, from 0.3 s into a window. The job's `recv` timed out, and it released the window at 4 s. It paid all 4 s, and no fault listed it.
A job that held on until the agent was back paid 1.26 s or nothing, and was listed.

**Found by.** A tester, on the running system.

**Cause.** The grid learns of such a loss only afterwards, and then looked at the windows that were held or had lately run their time. One that had been given up was neither.

**Fix.** In semantics 3, a device also remembers for ten seconds each window that was given up after its start. A lapse, a silence or an agent's start refunds its lost time up to the release, and lists its job if a command was out and no fault had voided the window.
Every refund of past time now leaves out [the stretches that were refunded before](a-late-release-undid-a-refund.md), so a lapse that overlaps a late release or a fault counts once.
An agent confirms the time of a window that was taken back, as it does of one that has run its time. Otherwise its successor's start would count that time as lost.

**Tests.** `TestAWindowThatWasGivenUpIsRefundedForALapse`, `TestALapseAfterALateReleaseIsRefundedOnce`, `TestARevokedWindowIsNotLostAgain`.

On real processes the job then paid 1.25 s after the pause and 0.01 s after the kill, and was listed.

**What failed.** At first every such job was listed. That named one that had sent no command, and one that had only been slow to answer an earlier fault.

**Cost.** An agent sends one more small input after a release, with at most one under way. Released windows share a device's list of 4,096 past ones, and are in its checkpoint.
