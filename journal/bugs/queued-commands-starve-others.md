# Queued commands starved other jobs, and filled workers

**How it showed.** A sleeping job with commands for a far window made workers send up to 200 MB a second, and others' commands missed their windows. Sixteen such jobs killed workers, though their parts were on the disk.

**Found by.** A tester of the second release.

**Cause.** Both copies sent every open command twice a second, and so kept those of spilled parts in memory. The agent had one pool for all jobs.

**Fix.** Only the next few commands of a near window are sent, and repeats are paced. A spilled part's wait in its file. A job gets an eighth of the agent's pool.

**Tests.** `TestCommandsLeaveOnlyWhenTheirWindowIsNearAndAFewAtATime`, `TestAWindowThatMakesNoProgressCostsLittleOfTheLink`, `TestASpilledPartsCommandsWaitOnTheDisk`, `TestOneJobsCommandsLeaveRoomForAnothers`.

**Cost.** A window has at most 256 commands or 2 MiB under way in each round trip, and large ones that were lost come again at 512 KiB a second.
