# Checks that were loosened

A second reader (a model), who wrote none of these changes, compared each with the check before it. The outside checker and the ported cases were read, and not run.

| Change | Verdict | Why |
|---|---|---|
| Containment excuses jobs that met the grid's room (`fe488d34`) | **Still looser** | [No bounded room](bugs/full-room-passes-a-fault-on.md) can pass the old test. But the excuse is wider than that proof: it also covers a job that is refused alike in both runs. |
| One journal node of a seed has bad memory (`c2107e62`) | The old was wrong | Two of three that agree on a wrong digest win any vote. Two bad nodes at different times went with it, and are no longer drawn. |
| The aim of a tenth in a crowd is marked to fail (`7d3afd22`) | As strict | No test had demanded it, and `TestFairness` kept all six targets. The aim is still missed. |
| The checker excuses its own pauses and a line end, and reads from an epoch earlier (`719e396f`) | The old was wrong | [The earlier reading](promise-check-6.md#second-reading) stands. The cause of the one short answer is still unproved. |
| The `rules-*` scenarios give jobs 85 s to end, not 25 (`57253800`) | **Still looser** | The manual lets a silent agent's command wait a minute, so 25 s was wrong for those. But every job gets the minute. |
| The checker starts a failed client again (`57253800`) | The old was wrong | Only one that could not reach the cluster, and had printed nothing. It does not check that every node was down. |
| With one worker, it counts commands that were sent, not run (`09094ff7`) | **Still looser** | An early run still fails it, and a held command may rightly miss its window. But it passes if no held command ever runs. |
| Nine runs past a time limit were repeated ([list](promise-check-7.md#what-failed)) | **Not settled** | The limits stayed, but the repeats had other seeds, and no failure was traced. |
| An outside case waits 60 s for leaders before its restarts | As strict | The manual gives that order, and a stalled lane still fails. |
| A resumed script's rows had only an upper bound (`f136da0d`, `69f46e45`) | Restored | Seven commands was wrong, since a sweep may go in pieces. The rows must now be exact, but for those that a failed command gave. |
| Later segments are hidden from an old founder (`4c7e5324`) | The old was wrong | With them the copy rightly waits, which `TestFoldersThatAreBehindTheirArchiveServeOnlyOnceTheyAreRewound` demands. |
| A call waits for news of a service's end (`4a72b4b4`) | The old was wrong | The test explains a rejection, and an earlier call fails without one. It demands the same chain. |
| Requests to a stopped node are dropped (`c753a388`) | The old was wrong | No real socket outlives its process. No assertion changed. |
| A one-way cut begins with an offer (`ff8bf08e`) | As strict | It still demands a bypass and a hash within a second, and now meets the case on purpose. |
| Results may outrun a part for 10 s, not 3 (`d0b70788`) | **Still looser** | The test pins the threshold as closely as before, but the product sheds such overload 7 s later. With 3 s, an agent's release of held results cost their owner windows. |
| A session that moves between two turns has 60 s, not 5 (`ebfb9036`) | **Still looser** in time | The device stays down to the end, so the bug fails either. With 5 s, of which the first look takes 2, one run alone passed. Of three at once on two cores, two timed out, and one failed in its set-up, untraced. |
| [The case of a long record](experiments/ported-long-record-case.patch) | As strict | Both scripts kill themselves exactly if they computed the 4,000th step. Sizes and the limit are the same. |
| [The case of a late schedule](experiments/ported-schedule-case.patch) waits 300 s, not 30 | The old was wrong | It skews only the nodes' clocks, so `accept-clocks` cannot vouch for them, and seven hours take 252 s to jump. Any start still fails it. The unpatched case passed with a real stop of 320 s. |
| A read-only reader may name a job in `Replies` (`28801be1`) | Looser, but no hole | The stream has only replies to the caller's own sessions, and saves nothing. `Send` still refuses a reader. The last release heard the same job if the request listed it as written. |
| Only the failures at the end of a queue run again (`f3865a7e`) | The old was wrong | It demanded that a failure before a lent outcome run again, which the manual does not say, and which broke the order. Both results are still exact. |
| Paced files are answered `unavailable` (`91e857d6`, `ba7b43d4`) | As strict | `TestOnlyWhatOutrunsTheArchiveWaits` demands its first code again, and now the header too. |
| [The case of an old authority](experiments/ported-untrusted-node-case.patch) starts its third worker | As strict | Only the set-up changed, since `cluster wait` now misses a worker that has run. All 30 commands must still succeed. |
| The dead-lane check excuses a rationed message (`c0c24e62`) | The old was wrong | The simulator itself asks for those rations. The excuse needs a refusal of that message within 100 ms, and a request for that part within 4 s. A silent lane and an unasked ration are planted. |
| A command that outlasts its window has up to 20 sessions to be tried once | **Still looser** | A stalled try rightly does not count, and a fake clock now pins which do. But a second try that came only now and then, for another cause, would pass. |
| A command to a dead agent waits for the previous one's epoch to end | Stricter, but narrower | It was marked to fail, and could skip. It now counts the runs and replays. It no longer sends within that epoch. |
| The grid's generators give a restarted agent a predecessor | **Still looser** in what they draw | No assertion changed, but those three draws no longer give a restart without a trace, as on a new machine. |
| The test of tiny stated windows lost its mark | Stricter | Its steps are the same. A heavier user's case is marked in its place. |
| `TestARewindKeepsAnUnshareThatTheArchiveHas` is gone | Stricter | It was marked to fail. `TestAnUnshareAndAHoldOutlastTheHistoryThatHadThem` demands the same, and for restores, holds and arrays. |
| The episode `rewindUnderRetention` deletes the notices of amendments | As strict | They would otherwise save the hold, and hide a fault in reading the record. |
| Growth goes by the version that workers have saved (`fee84017`) | The old was wrong | A worker that is up may not have saved the return. One that saved it and stopped now counts, and `TestWorkersThatFailJustAsALaneGrowsDoNotLetItFork` covers that. |
| Any topology counts as saved only once the disk has it (`094fe188`) | Stricter | It was demanded only of one with a return. |
| Scripts that change a file twice must stop, and then agree in a new folder (`ee314893`) | **Still looser** | Thirteen of those were marked to fail. Two lost their second crash. The differential test no longer resets its files, but accepts such a stop. |

The other changes to tests from `d146af46` through `6da0882e` add checks, or move a set-up into a function.
