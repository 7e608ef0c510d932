# A reply could fall between the log and the tail

**How it would show.** A stream would skip replies with no error, in two ways. No release had either.

**Found by.** Reading.

| Cause | Fix | Test |
|---|---|---|
| A gap may end in an epoch that is still open. A job that the session first asked in that epoch was in no list of logs, and the tail left its reply to the logs. | The node reads nothing until the lane has ended that epoch. A Go session looks for such jobs at each response until the gap is passed, and not only at the first. | `TestAJobThatIsFirstAskedWhileAGapIsFilledIsListed` |
| A cursor from before a recovery, sent without `Reprise-Recovery`, stood for epochs that the new lineage had yet to reach. | A cursor names its lineage, and any other refuses it with `data_loss`. | `TestAForeignCursorAndAnEndlessListOfJobsAreRefused` |
