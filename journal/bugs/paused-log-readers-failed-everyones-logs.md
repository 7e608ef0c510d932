# Paused readers of logs failed everyone's logs

**How it showed.** One researcher stopped reading 34 streams of large blocks, and another's `logs` and `why` failed for lack of memory until she closed them.

**Found by.** An independent tester (a model).

**Cause.** Only the response in flight was charged to a caller, and not the blocks behind it.

**Fix.** A reader that takes 250 ms over a response is charged for all that its query holds, and is cut off if that does not fit its share. A query waits up to 5 s for room before it fails.

**Test.** `TestASlowReaderIsChargedForItsWholeBlocks` in `internal/history/records`.
