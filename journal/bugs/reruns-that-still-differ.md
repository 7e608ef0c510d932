# Two ways in which a rerun differs from its job (open)

| How it shows | Cause | Test, expected to fail |
|---|---|---|
| An unchanged rerun of a failed job of several parts lacks the last values that the other parts emitted. | It ends with the failure, while the job's other parts went on until they heard of it. | `TestARerunOfAFailedJobEmitsAllThatItsOtherPartsDid` |
| A changed program that gets its outcomes early times out on a `finish` that the job got in time. | [Clients' messages keep up](reruns-that-invented-answers.md) with such a program, but the order to finish keeps its recorded time. | `TestAProgramThatIsAheadIsToldToFinishInTime` |

The job's log has the values that the first leaves out.
