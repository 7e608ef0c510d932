# A test took a pending change for done

**How it showed.** `TestARestoreUnderTheSameAuthorityRefusesWhatWasRefused` failed once, at a load over 300, while the control lane changed its leader: the archive had no removal.

**Found by.** CI.

**Cause.** The test's, by reading. `ChangeTopology` must be repeated until `pending` is empty, since another change may be saved in its place. The test went on after the first answer, and so did `growTo`.

**Fix.** Both repeat the request, as the command line does. The assertions are the same.

**Test.** That one. The failure was not reproduced.

**Cost.** None.

[Two others](two-tests-took-a-stall-for-a-failure.md) failed in that run.
