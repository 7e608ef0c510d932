# Three ways in which a rerun or a continuation differs from its job (open)

| How it shows | Cause | Test, expected to fail |
|---|---|---|
| In a continuation of an unchanged program, a child draws other random numbers, and so the result differs. | A stream follows from the pid, and pids from the order of spawning. Borrowed outcomes come at once, which changes that order. | `TestAChildKeepsItsRandomNumbersInAContinuation` |
| An unchanged rerun of a failed job of several parts lacks the last values that the other parts emitted. | It ends with the failure, while the job's other parts went on until they heard of it. | `TestARerunOfAFailedJobEmitsAllThatItsOtherPartsDid` |
| A changed program that gets its outcomes early times out on a `finish` that the job got in time. | [Clients' messages keep up](reruns-that-invented-answers.md) with such a program, but the order to finish keeps its recorded time. | `TestAProgramThatIsAheadIsToldToFinishInTime` |

A child that calls `random.seed` with a value from its parent avoids the first. The job's log has the values that the second leaves out.
