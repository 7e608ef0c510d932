# Five of Go's tests raced a short stall

**How it showed.** Plain repeats of the newest tests on five crowded cores failed none. So each package was run while all of its processes were stopped together, for 0.1 to 1.5 s every few seconds, as on a crowded machine. Four tests failed, and reading found a fifth.

**Found by.** Those runs.

**Cause.** The tests' in each case.

| Test | What it took for granted | Proof | Change |
|---|---|---|---|
| The ten upgrades from a release under load | That `reservations` runs within a second of a submission. That list has a waiting window only until its end, and the window was 1 s long. | After 15 s, all five releases list it only with `--job`. | They ask with `--job`. |
| `TestABusySessionUsesAPipeAndLosesNothingWithItsNode` | That the pipe and the stream of replies are at one node. One late answer moves only the calls. | 8 of 40 failed, each with one open request at each of two nodes. Now none of 60. | It stops both nodes if they are two. Without pipes, 20 of 20 fail. |
| `TestAWindowThatAnOutstayingCommandTakesIsAFault` | That whichever command ran was the first window's, and that a lost window of 0.5 s always has a fault. A stall under a second is none. | 17 of 48 failed. Now none of 84. | Only the first command keeps the device, the second window has 2 s, and a lapse is tried again. Without the agent's report, 5 of 5 fail. |
| `TestEveryJournalNodeIsReplacedUnderLoad` | That the first status after a kill calls the node down. It says "does not answer" while any lane counts the node as healthy. | On stalled idle clusters, 27 kills took from two to seven statuses each. | The first status must say either, and a later one that it is down. |
| `TestARestoreKeepsTheCalendar` | That submitting and archiving take under 10 s, where they took 5, and that a confirmation follows the restore within 8 s. | A sleep at any of three places failed it. Now none of five does. | Its windows are longer, and it reads the time after the confirmation. |

**Wrong guesses.** The upgrade's failure looked like a bug of the second release, which alone showed it in a loop of 130 s. The missing fault looked like a list that was read too early, but it had not come 3 s later either.

**What is left.** Two limits on the product are measured on the real clock, and a stall of their length fails them: 1 s for a route in `TestAnUpgradeRollsForwardAndBackUnderLoad`, and 2 s in `TestAStreamEndsAtANodeThatIsCutOffFromALeader`.
