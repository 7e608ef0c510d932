# A rerun succeeded on things that the job never got

**How it showed.** An unchanged program was granted a joint booking that the job had been refused, and timed out on a message after a pause of the cluster. A changed one got `timeout` or `link_down` from a service that had answered.

**Found by.** A review of the second release, which showed it with tests.

**Causes and fixes.**

| Cause | Now |
|---|---|
| The grid names one window of a joint booking in its answer, and the rerun wanted each named. | One answer stands for all. |
| A timer fired in an invented epoch whenever the next recorded one was over a second away. | The recording notes the job's own next timer, and an epoch is invented only before that. |
| An answer waited for its place on the tape, though the program was early, and a service's end did not wait for a program that was late. | A call in another epoch than the job's is answered at once, unless the job had given up on it. An end waits for the calls that are owed. |
| Only commands were checked for errors that the job never got. | Calls are too, and such a rerun stops. |
| Messages between parts took no time, so an unchanged job of several parts saw other times and orders. | One that is sent in the recorded epoch arrives where the tape has it. |

**Tests.** `TestAJointBookingGetsItsRecordedAnswer`, `TestARerunKeepsThePausesOfTheCluster` and `TestACallGetsWhatTheJobGotWheneverItIsMade`. `TestAnUnchangedProgramGivesTheRecordedResult` and
`TestAChangedProgramGetsOnlyWhatTheJobGot` generate jobs of several parts with joint bookings, services, faults and pauses. They run 150 seeds; 4,000 passed once.

**Cost.** A recording also holds the name of each crossing between parts. No rule or format changes.

**Found later.** A job of several parts that was told to finish, and ended before the grid had found it idle, was drained in its rerun, and so gave another result. A rerun now drains only where the tape does, or after its end.
`TestAnEventfulJobRerunsAsItRan` shows it, among supervisors, clients, streamed shots, restarts of agents and changes of semantics.

A changed program that got its outcomes at once ran ahead of its clients, and timed out on messages that the job had got in time. What clients and callers sent now comes as much earlier as any
outcome has: `TestAProgramThatIsAheadGetsItsClientsMessagesInTime`.

That in turn let a message overtake a process that was not ahead: see `message-overtakes-a-sleeping-process.md`.
