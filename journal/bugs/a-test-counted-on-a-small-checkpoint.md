# A test counted on a small checkpoint

**How it showed.** `TestSendersAreRunAgainFromTheirCheckpoints/in_the_log` failed in 2 runs of 8 at a load near 100, before it had examined anything: the checkpoint was in packs. At 20f91cfc, 3 of 25 were.

**Found by.** A tester, while running the tests of another fix.

**Cause.** The test's. A checkpoint goes into the log only up to 2 KiB, and it holds the messages that are not yet settled. Those of an endless rally grow with the load: the checkpoints had 1,717 to 2,567 bytes.

**Fix.** That case asks for eight exchanges before its checkpoint and eight after. The case in packs still rallies without end. The assertions are the same.

**Test.** It passed 30 runs of 30 at a load near 100.

**Cost.** The checkpoint in the log now seldom holds unsettled messages. The one in packs does.
