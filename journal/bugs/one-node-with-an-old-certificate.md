# One node with an old certificate

**How it showed.** A third of all commands failed at once, with two of three nodes well.

**Found by.** A tester of the second release.

**Cause.** The Go client took an untrusted certificate for final.

**Fix.** It is final once every endpoint has shown one, or no other can be reached.

**Tests.** `TestOneUntrustedNodeFailsNoCall`.

**Cost.** None.
