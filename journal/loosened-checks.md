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
