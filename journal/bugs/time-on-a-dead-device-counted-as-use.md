# Time on a device that was down counted as use

**How it showed.** A researcher without a quota booked a device that was down, and was refused. The window counted as their use, and cost them their place in the queue.

**Found by.** An independent tester (a model).

**Cause.** A cell asked to keep a waiting window only if a quota had paid for it, and any other ran out as if it had been used.

**Fix.** From semantics 5, the cell says that the window waits, and again if it is granted after all. The first fix had it keep every such window. But a cell declines a grant that crosses that request, and the simulator showed results of the open window being rejected.

**Test.** `TestAWindowThatWaitsInVainIsNoUse`.
