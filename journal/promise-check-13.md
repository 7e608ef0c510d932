# The runs that the last check left open

Whoever ran these (a model) wrote none of the product. The promises are those of [the last check](promise-check-12.md), with the same outside checker.
**No run showed a loss, a wrong result, a command that ran twice or a replay that differed.** Two runs failed: one on a wait that is the product's, and one by a fault of the audit. A further trial found a slow failover between sites.

All had five cores of a machine of 32, whose load was 40 to 280, and shared its disk. At most two clusters were under load at once.
To tell crowding from the product, a probe on those cores recorded each second how busy they were, how late a sleep of 5 ms ended, and the longest small sync.

| Run | Commit | Seed | Result |
|---|---|---|---|
| `rules-spare` | fdd18b49 | 901779564 | Passed, with the seed that had failed. The slowest replies at the first eight losses took 4 to 14 ms. The checker lacked its patches. |
| `heavy-5`, in memory | fdd18b49 | 915844696 | Passed: 40,934 messages, and eight faults at 40 MiB a second |
| `heavy-5-stale`, in memory | fdd18b49 | 770597612 | Passed: 47,126 messages |
| `device-power-stale` | fdd18b49 | 816083669 | Passed: 38,982 messages |
| `checkpoints-moves-stale` | fdd18b49 | 654458373 | Passed: 75,948 messages |
| `audit hostile` | fdd18b49 | 690054077 | **Failed `timing`**, as before. Its other ten checks passed. |
| Three sites | fdd18b49 | | Passed, but a message waited 1,969 ms where 2,000 are allowed |
| `audit soak` | c6d669a5 | 647104622 | Passed all eleven checks: 234,970 inputs, a longest stall of 482 ms, and a largest node of 587 MiB |
| `audit soak` | c6d669a5 | 194125167 | **Failed `recovery`**, by [a fault of the audit](bugs/the-soaks-client-knew-only-the-founders.md). Its inputs were never compared with the journal. |
| `audit soak --duration 15m` | ef346039, with that fix | 194125167 | Passed: 120,386 inputs, 217 ms and 565 MiB. A founder stayed up, so it does not show the fix. |
| `audit soak --duration 14m` | The same | 406684679 | Passed: 112,193 inputs, 161 ms and 533 MiB |
| `rules-drain`, `years-join`, `selftest-real-loss`, in memory | ef346039 | 470105825, 172562936, 72990617 | Passed |
| `upgrade-mix-3`, `users-selftest`, in memory | ef346039 | 467260244, 488006794 | Stopped at our time limit, and not judged |

The short soaks have all 16 faults, but half the history. So only one fresh seed passed a whole soak here.

## The largest program stalls other routes

`large_program` held a route for 291 ms, where 200 are allowed; the last check saw 462. **Crowding alone does not explain it.** In those seconds the cores were 84% busy, no sleep ended over 4 ms late, and no sync took over 6 ms.

We then submitted that program, six times a run, to a cluster whose only other load was three counters. Other work shared its cores, which were 60 to 85% busy. These are the counters' longest waits at each submission:

| Build | With no submission, ms | At a submission, ms |
|---|---|---|
| 794c98bf | 14; 12 | 92 to 155; 71 to 193 |
| fdd18b49, in turn with it | 13; 12 | 65 to 201; 72 to 304 |
| ee72c2d1 | 33 | 137 to 267 |
| The same, with a program that compiles but is refused for lack of `main` | | 17 to 48 |

So the last release has the stall too, and compiling is not its cause. It comes after the program is accepted, when its 7 MB [pass through two lanes in one piece](independent-check.md). We did not time the steps of that path.
The worst waits were longer than the last release's, but twelve samples on a busy machine cannot show a regression. It [stays open](bugs/a-hostile-job-stalls-routes-on-busy-cores.md).

## Three sites

Five replicas stood on three sites, 20 to 40 ms apart. No answer was wrong, and a device's 1,266 commands all succeeded.
A message waited at most 1,969 ms when the leaders' site was cut off, 414 ms when it was killed, and 892 ms after it had returned and caught up 607 MB.

The first of those was saved in time, but had no reply for 1.5 s. So we cut that site off five more times at ee72c2d1, with a client at each remaining journal node.
Four cuts cost 241 to 642 ms. **One cost 2.3, 2.4 and 4.6 s.** Other work then had the disk's syncs at 150 to 240 ms, and the new leaders took 0.7 and 1.5 s to begin.
That explains part of it. But syncs were quick again 2.5 s after the cut, and one client's saved message still lacked its reply for 2 s more. **That wait is not traced.**

## The README, as a newcomer

At fdd18b49, every command of the README's quick start worked, both from the archive of `scripts/release` and from a clone of a `file://` URL. The tutorial's jobs ran from the archive, whose pages link to no missing file.
The tutorial's `pip install` could not run, as the machine reaches no Python index. The archive's package built without one, and the scripts used packages that were already installed. `scripts/test` was not run in the clone.

## After the fixes

At 4da2b909, 55 scenarios of the outside checker ran with fresh seeds, ten at once on 26 cores, with their data in memory. 53 passed, with 2,776,766 acknowledged messages.
`rules-selftest` and `study-selftest` were stopped at the time limit, and have no verdict. [One fix](bugs/a-slower-node-undid-a-share.md) came later.
