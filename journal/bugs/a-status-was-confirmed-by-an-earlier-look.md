# A script's status was confirmed by a look from before the question

**Found by** reading, while trying to prove that a script's state is either current or marked `unconfirmed`.

**How it showed.** If two callers asked for one script's status, the second could get `running`, unmarked, after the interruption had been saved.
On an idle cluster, a list of 150 running scripts also left 86 of them unconfirmed, each time.

**Cause.** Callers share a look at the job's log, and any look that had begun within 2.5 s counted as confirmation. Each look also waited for its own present epoch, so a list waited once for every 64 scripts.

| Option | Verdict |
|---|---|
| Look again if the shared look began too early | On paper. The second would wait for a later epoch still, which on an idle cluster outlasts the 2.5 s. |
| Share no look | On paper. Each poll would begin another search of a long log. |
| **A look waits for nothing, and each request waits for its own epoch** | Chosen. No clock decides what is confirmed. |

**Fix.** A request asks the grid once for the present epoch. A state is confirmed only by a look that has read the log past that epoch.

| One run each, on an idle cluster in one process | Before | After |
|---|---|---|
| Three lists of 150 scripts: unconfirmed; time | 86; 2.5 s | 0; 1.4 to 1.6 s |
| Four callers who poll one script: each one's mean time | 1.3 to 1.5 s | 1.4 to 1.5 s |

**Cost.** One script's status takes two looks, of which the second reads only the last few epochs, and two more questions to the grid.

**Test.** `TestAScriptsStateIsNotConfirmedByALookThatBeganEarlier`
