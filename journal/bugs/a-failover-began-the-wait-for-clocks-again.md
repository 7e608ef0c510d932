# A failover began the wait for clocks again

**How it showed.** After a start with clocks an hour behind, devices idled for 30 s, as meant. A failover just then idled them for 30 s more. No release had this.

**Found by.** An independent tester (a model), on real processes.

**Cause.** Each leader counted the wait from its own first seal.

**Fix.** Only a start sets the wait's end. It passes from replica to replica with logical time.

**Test.** `TestAFailoverNeitherLengthensNorEndsTheWaitForClocksThatAreBehind`.
