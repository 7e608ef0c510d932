# A quick repeat showed an ended job as running

**How it showed.** A client saw its job succeed, and repeated the `Submit` within two seconds of the first attempt. A node whose news of jobs had lagged answered `running`, in about one repeat of a hundred around a follower's pause. A later read was right, and nothing ran twice. The last release does the same.

**Found by.** An independent tester (a model), in a record of clients' requests.

**Cause.** The leader answers a repeat that it still remembers with the first attempt's epoch. The gateway then takes any pushed state from that epoch on, and so the job's start.

**Fix.** The leader names the present epoch. Asking the grid for every repeat would also do, but a repeat in the first attempt's epoch needs no question.

**Test.** `TestAQuickRepeatIsAnsweredWithThePresentEpoch`. On real processes, none of 11,955 repeats showed it, where 120 of 9,950 had.

**Cost.** Such a repeat waits 50 ms for news, and its gateway then asks the grid.
