# A panic in a replay would end its journal node

**How it showed.** By reading; no input is known to cause one.

**Found by.** An independent tester (a model).

**Cause.** Replays, reruns, the debugger and the deriving of logs ran on goroutines that nothing guarded.

**Fix.** They run under `platform/contain`, as copies do. The request fails as `internal`, and the node logs the stack.

**Test.** `TestAPanicEndsOnlyItsReplay` in `internal/replay`.
