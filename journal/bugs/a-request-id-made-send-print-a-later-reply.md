# A request id made `send` print a later reply

**How it showed.** With `--request-id`, `reprise send --reply` printed the reply of a lower part, or of a newer service, where that came in the same epoch as the first.

**Found by.** An independent tester (a model).

**Cause.** `FirstReply` took the order of ids for the order of calls.

**Fix.** Within an epoch, the part that was asked comes first, and then its job.

**Test.** `TestInOneEpochThePartThatWasAskedRepliesFirst`.

**Cost.** None. Between two services that reply in one epoch, the newer is still taken.
