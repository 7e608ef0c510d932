# A quick repeat showed an ended job as running

**How it showed.** A client saw its job succeed, and repeated the `Submit` within two seconds of the first attempt. A node whose news of jobs had lagged answered `running`, in about one repeat of a hundred around a follower's pause. A later read was right, and nothing ran twice. The last release does the same.

**Found by.** An independent tester (a model), in a record of clients' requests.

**Cause.** The leader answers a repeat that it still remembers with the first attempt's epoch. The gateway then takes any pushed state from that epoch on, and so the job's start.

**Fix.** None yet. The leader could name the present epoch, or the gateway could ask the grid whenever an input was a repeat.

**Test.** `TestAQuickRepeatIsAnsweredWithThePresentEpoch` is marked as a known bug.
