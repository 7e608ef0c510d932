# A window was granted and refunded

**How it showed.** A project with an allowance of one hour held two.

**Found by.** A review of the second release's code.

**Cause.** A cell answers that its window waits for a device by asking the grid to keep and refund it. If the device returned first, the grid granted
the window, and then refunded it all the same. The grid may not look at what a fault has done to a window when it charges.

**Fix.** In semantics 3 such a cell treats the grant as word of the device's return, and asks again, which is charged. It costs one round trip in that race.

**Test.** `TestAWindowThatIsGrantedAsItIsKeptIsPaidFor`.
