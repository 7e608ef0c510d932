# A busy part lost its commands

**How it showed.** After an agent's restart, a job that was computing got `window_ended` in five tries of eight.

**Found by.** A tester of the second release.

**Cause.** Resending passed over a cell that was on another thread or suspended.

**Fix.** A suspended cell is read, and one that leaves for another thread first notes its next commands.

**Test.** `TestAPartThatIsAlwaysAwayStillHasItsCommandsSent`. **Cost.** None.
