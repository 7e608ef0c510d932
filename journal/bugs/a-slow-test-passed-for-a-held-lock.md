# A slow test passed for a held lock

**How it showed.** `test_an_interrupt_leaves_no_lock_of_the_connections_held` failed once in full CI, at a load of about 200 on 32 cores. It had not finished in 60 s.

**Found by.** CI.

**Cause.** The test interrupts a request at each of some hundreds of lines, with a new connection each time, and gave all of them 60 s together. They take 13 to 14 s at a load of 77.
So it could not tell a slow machine from a held lock, and its output did not say which this was. Slowness is the likely cause, and is not proved.

**Fix.** Each line has 20 s of its own. A held lock stops one line for good, so it is found sooner than before.

**Test.** The new form fails with httpx's own cookie jar put back, whose lock an interrupt can leave held.

**Cost.** None.
