# The audit blamed a restart for the next fault's stall

**How it showed.** `reprise audit nodes --seed 703197305` failed with `restart after rot (journal-3) stalled a route for 11.198s`.

**Found by.** A tester, on the running system.

**Cause.** An input that is sent before a fault has settled is held against that fault. The audit rests 200 ms between faults, but went straight from this restart to the fault that it prepares for, here a power cut.
The four inputs that waited so long had been sent in the last 45 ms before it.

**Fix.** The same rest follows every fault, this restart too. No check or limit changes.

**Test.** `TestTheRestartAfterRotIsKeptApartFromTheNextFault`.

**Cost.** 200 ms for each such restart.
