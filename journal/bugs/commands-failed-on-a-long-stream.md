# `commands` and `rerun` failed on a long stream

**How it showed.** After a command had streamed 272 MiB, the command line and the Go client could list neither it nor any later one: "message size is larger than configured max". A rerun that stopped at it failed likewise. Python had no such limit.

**Found by.** A tester, on the running system.

**Cause.** A command travels in one message, and the Go client refused any over 256 MiB.

**Fix.** The client has no limit. It takes no compressed answers, so it holds no more than its own cluster sends.

**Limit.** A message's length has 32 bits. One command of over 4,000 MiB is refused, with the advice to export the job and read that file, which needs no message. Splitting a command over messages was not built: released clients would take a piece for the whole, so it needs a second form of both calls.

**Test.** `TestACommandWithALongStreamIsListedWhole` and `TestACommandThatNoMessageHoldsIsRefusedWithAdvice`.

**Cost.** A client needs memory for several copies of its largest command.
