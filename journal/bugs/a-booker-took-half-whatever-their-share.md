# A booker took half of a device, whatever their share

**How it showed.** With a quarter of the share of those who queued, a researcher who kept booking got 33 to 40% of the device.

**Found by.** A second reading of the queue (by a model).

**Cause.** The gap before a booking went only by its length.

**Fix.** From semantics 5, it is multiplied by the shares of those who wait and have a better right, over the booker's. It is still no longer than the work that waits, and a minute.

**Test.** `TestBookingJustInTimeLeavesTheQueueHalf`, in its cases with a small share and among equals.

**Cost.** Such a booker's stated times within 48 hours meet `time_taken` more often while a backlog waits. The same holds for one of many equals.
