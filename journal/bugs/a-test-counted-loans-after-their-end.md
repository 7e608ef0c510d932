# A test counted a lane's workers after their loan could have ended

**How it showed.** `TestLoadLeavesHeavyLanesTheirWorkers` failed once relays sent a few more messages, which gave its seed another run.

**Found by.** The simulator, while the notices of lost replies were being fixed.

**Cause.** The test was wrong. Its load ends at 4 s, and the lent workers rightly go back at about 7.7 s. It counted them when the run ended, which had been at 6.6 s and was now at 9.0 s.
Of the first 60 such worlds, 5 ran past 7.7 s before that change and 6 after it, and the mean end was at 6.7 s in both.

**Fix.** It counts them under load, and again 3 s later, which is later than before. Seed and load are the same.

**Test.** The new test fails on a planted loan that ends too early.
