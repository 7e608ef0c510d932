# A stranger's reply ended a session's stream

**How it showed.** A job whose arguments looked like a script's replied to another researcher's session. Her stream ended 186 times in 10 s, and its cursor stood still.

**Found by.** An independent tester (a model).

**Cause.** The search for who may be heard looked jobs up with the check for sending, which refuses others' scripts. So did the check of the jobs that a stream names, which refused their readers.

**Fix.** Both only look the job up.

**Test.** `TestOnlyJobsThatASessionHasWrittenToCanReplyToIt` and `TestAReaderMayNameAJobForItsReplies` in `internal/api/gateway`.
