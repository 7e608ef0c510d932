# A streamed command ended early on a busy machine

**How it showed.** At a load near 200 on 32 cores, `test_a_shot_keeps_all_that_its_device_says` failed in two runs of four. The one that was kept had 2,700 of 4,000 shots, which is twelve pieces. With the agent and provider paused at random, 5 runs of 10 ended early, each with `no rule to join "samples"`. None was `ok` with shots missing.

**Found by.** A run of all tests.

**Cause.** A window ended between a piece's first shot and its outcome. The session kept those shots, but their `samples` were lost with the outcome, so the next piece could not be joined.

**Fix.** If outcomes are added up, a piece that is cut off counts not at all, like one that is not streamed. If the cut comes before any outcome has shown that, the command begins again, once.

**Test.** `test_a_piece_that_loses_its_outcome_is_taken_again`.

**Cost and limit.** Such shots take device time twice. The error stays after two cuts before the first outcome, where beginning again could cost many windows, and after a full mailbox, where it would favour small shots.
