# A session is not told of shots that overflow its mailbox

**Open.**

**How it shows.** A streamed command whose shots all meet a full mailbox can come back `ok` with its `counts` and no `shots`. One that loses only some gets others in their place, at the end.
It then has the right number, but not the device's own sequence, which matters if shots depend on one another or differ in size. The job's log has a `mailbox_full` rejection for each. More `memory_mib` avoids it.

**Found by.** The author of the fix for [analog streams](an-analog-stream-could-not-be-joined.md), on the running system, with a provider's shot of a million numbers and a session of 16 MiB.

**Cause.** A cell logs a shot that it rejects, and tells no process. A device need not report single shots, so an outcome without any looks sound, unless it is an analog one with empty `samples`.

**Why it is open.** The session cannot tell the two apart, and to run every such command again would charge twice on each device that reports no shots. The cell would have to remember the loss, and give
the command's outcome `mailbox_full`. That is a new rule and new state in checkpoints, and was not tried.

**Test.** `test_a_command_whose_shots_all_overflow_the_mailbox_fails`, expected to fail for an outcome of `counts`.
