# The record again, with crossings and bursts

Whoever ran these (a model) wrote none of the product. Clients recorded what they sent and got back while real nodes failed under load.
**No run showed a loss, a repeated or reordered message, a command that ran twice or a replay that differed.** One found a wrong answer, which fe9885a1 gives too: a quick repeat of a submission can show an ended job as running.

Up to four clusters, and at times three small ones, shared seven cores, on a machine of 32 at a load of about 130 to 240. All data was in memory. So the runs say nothing of speed, or of real syncs.

## The runs

Of 53 judged runs, 48 passed. With one more that had a planted bug, they had 1,727,632 acknowledged messages to ledgers, 5,374,665 flooded ones, 238,293 commands and 513 replays. Each had a fresh seed.
The checker was [ported](experiments/ported-seventh-semantics-checker.patch) to semantics 7. The runs under overload or with the new load also had its patch for overload, which waits longer and replays less, and later the one for distance.

The new load aims at the changes to the route since fe9885a1. The `cross-*` scenarios have it, as do those marked †.

- Jobs of 2 to 16 parts pass numbered tokens, and call a service. Each part checks every number, and the result must count every hop. That made 1,293 jobs and 7.2 million hops. A run in which a part left out one message failed, as it must.
- Bursts start 1,000 to 6,000 jobs in batches, and then finish them. There were 156.
- A watcher stays at each journal node, also while that is killed, paused or cut off. It must hear of every end. They were checked for 1.3 million.
- Further faults take a second node away while a returning worker catches up, or while a checkpoint is taken.

| Commit | Passed |
|---|---|
| a4791995 | `upgrade-mix-3`, `overload-3` twice, `replies`, `rules-replies`, `users-elections-3`, `checkpoints-damage`, `mix-all-3`, `full-3`, `far-mix`†, `cross-3`, `cross-one`, `cross-tree`, `cross-ballast`, `cross-upgrade` |
| 5b46c24b | `heavy-5`, `upgrade-users`, `users-replies`, `rules-lone`, `rules-recover-archive`, `years-disaster`, `study-dead-lane`, `study-mix-3`, `corrupt-3`, `full-3`†, `archive-3`†, `stale-3`†, `member-3`†, `growing`†, `late-copies`†, `cross-3`, `cross-one`, `cross-tree`, `cross-power`, `cross-upgrade` at a distance |
| d7cd13d2 | `upgrade-mix-3`, `overload-kit`, `standby-gentle`, `standby-harsh`, `device-kills-stale`, `power-3`, `cross-3`, `cross-tree`, `cross-upgrade` |
| 42e29598 | `mix-all-3`, `overload-3`, `cross-3`, `cross-upgrade` |

`cross-one` has one data lane, and `cross-tree` eight journal nodes. Eight runs upgraded from 00ee13eb under load, and seven of them passed.

## The failures

| Run | Seen | Cause |
|---|---|---|
| `far-elections`†, a4791995, seed 813329090 | `stale`: a repeated submission showed a job as running, just after the same node had shown that it succeeded. | **The product.** See below. |
| `overload-upgrade`, a4791995, seed 181754425 | `repeat`: ten repeats of accepted submissions were refused a turn. | **The last release's known bug.** All ten came from one node, which was cut off while it ran 00ee13eb. A run of only such cuts on the new build passed. |
| `overload-kit`, 5b46c24b, seed 883263750 | `delivery`: a message that was acknowledged for epoch 2644 was delivered in 2648. | **The checker**, which does not know of ceilings. A worker had just slowed that part to 51 millicores. It stopped in the step for the message before, and woke 101 ms later, as the specification says. |
| `users-runners`, d7cd13d2, seed 965045412 | `charge`: a project paid 518 ms less than it held. | **The checker.** A job ended 518 ms before its window did, and the grid heard 1.27 s later, as a lane's lead moved. The specification refunds that time. The check allows only for explicit releases. |
| `member-3`†, a4791995, seed 666811906 | `watch`: three watchers stopped. | **The new check**, which waited for nodes that had been removed. It now judges only what those told, and another seed passed. |

No other check was changed, so the third and fourth can recur. One more start gave no record, as the wrong copy of the checker was used.
In that `overload-upgrade`, telemetry also stood still for 24 s, from a restart of all workers until the overload ended. No check failed for it, and it was not traced.

### A quick repeat

For a second or two, the control lane answers a repeated submission with its first attempt's epoch (`Desk.recall`). The gateway takes any pushed state from that epoch on. If its feed of jobs lags and then catches up, that is the job's start. Nothing is lost, and a later read is right.

A small case pauses a follower for 2.2 s, and repeats at a node outside lane 0. It showed 121 wrong answers in 10,660 on 5b46c24b, 120 in 9,950 on d7cd13d2, and 62 in 3,765 on fe9885a1. 00ee13eb has a wider form of the bug.
It showed none in over 10,000 without the pause, and none if the repeat waits 2.2 s.

It has since been [fixed](bugs/a-quick-repeat-showed-an-ended-job-as-running.md).

## Not judged

- Most of the standard set, and the checker's self-tests. Scale, speed, S3 and the web page.
- Whether a flood of crossings inside one lane delays other jobs more, now that those take no turns. The heaviest run passed, but was not compared with an older build.
- Whether bursts were ever slowed by their line. Bursts through the Go and Python clients, or a pipe. A node that is away for longer than the 30 s that a feed keeps.
- Copies that disagree, and a quick repeat of a cancellation or a finish.
- The changes since fe9885a1 to scripts' folders, vendors' backends and access, beyond what these scenarios do.
