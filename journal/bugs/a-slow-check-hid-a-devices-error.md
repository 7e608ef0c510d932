# A slow check hid a device's error

**How it showed.** A command that failed at once ran three times, and ended as `window_ended`.

**Found by.** An independent tester (a model).

**Cause.** The kit waited for a check before it gave the error, however little of the window was left.

**Fix.** It waits for at most half of what is left.

**Test.** `TestASlowCheckDoesNotKeepAnErrorPastItsWindow`.
