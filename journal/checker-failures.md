# The outside checker's failures at 794c98bf

Six of 52 scenarios had failed on crowded cores, and one case of an earlier bug could not run. Their logs were not at hand, so each was provoked anew.
Whoever traced them (a model) wrote none of the product. Two or three scenarios shared three cores, on a machine at a load of 75 to 180.

| Failure | Wrong | Evidence |
|---|---|---|
| `users-elections-3`: held 127.35 s, charged 126.28 s | The checker | [A right refund gives the same failure](#the-missing-second). That it was the one in that run is inferred. |
| `mix-all-3`: not healthy after 40 s | Neither lost or hung. One message was [false](bugs/a-busy-store-was-said-to-lack-a-pack.md). | It [showed again](#what-waited-for-what) |
| `device-kills-stale`: no end in 300 s | The product is slow to refill a replica on a busy machine | It failed again, but by the limit of 40 s |
| `years-disaster`: `unavailable` after a partial restore | **Not settled** | [Seven partial restores](#the-partial-restore) did not show it |
| `years-plans`: `outcome_unknown` | The checker | The manual allows it after an agent's crash |
| `users-selftest`: a planted error went unseen | The checker | It was planted in an account that a fault had exempted from that check |
| The case of a long record | The case | It gave 8,000 steps and their resume 150 s. At about 60 steps a second it took 223 s in all, and was clear: the runner rose from 51 to 284 MiB, where 512 more are allowed. |

[ported-checker.patch](experiments/ported-checker.patch) has the changes to the checker and the case.

## The missing second

A release that takes a second or more to reach the grid is [refunded from when the cell made it](../docs/specification.md#refunds), in no fault's name.
If the window is over by then, the grid logs no release at all. The earlier search had looked for late releases among the grid's records, and so could not find one. Only the job's own log has it.

- A new scenario, `users-late-release`, pauses the workers while a command of 1 s runs in a window of 3 s. The released product charged 0.991 s, and no fault listed the job. The old checker said "held 3s, and was charged 990.79432ms".
- A build that printed each refund ran `users-elections-3`. The grid logged nothing for 62 releases. One of them was refunded, by 0.366 s, for a job with no fault. The three accounts without a period had no such refund, and equalled the time held to the nanosecond, 158.334 s in the largest.

About three such turns would make the missing 1.07 s. No rule changed.

The checker now reads the cells' releases too. It cannot always tell whether one took a second, since only the grid's records of earlier and later requests bound that.
The first port excused every doubtful refund, which was 10 s of those 158, and so far looser than before. Now a shortfall must be a sum of at most five doubtful refunds, to the nanosecond. [Any number of them](loosened-checks.md#since-794c98bf) could excuse most amounts. A refund that is surely owed is now demanded.

What remains: a researcher cannot work out such a refund from the log either. Logging it would be a new replayed record.

## What waited for what

**`device-kills-stale`** empties a disk or rolls it back to its state at 12 s, again and again, so there is more to fetch each time. Health took 3, 3, 9, 10, 23, 18 and then over 40 s. Fourteen such rounds can well pass 300 s.
In the last, the logs caught up first, and the rest of the wait was for checkpoints' packs: 130 in one lane and 123 in another, of 8 KB each. A store writes one at a time, with two syncs.
By the files' times, the replica wrote 199 and 160 in 42 s, new checkpoints included, with a median gap of 0.1 s. Its backlog fell throughout. The checker asks for a checkpoint every 5 s, six times as often as the default.
One sync for several packs should shorten this. It was not tried.

**`mix-all-3`** failed after its first faults, a damaged disk and a partition. In the next 40 s, with no fault, lanes got a new leader nine times. Six times a leader handed over because "workers or agents cannot reach" it, though the network was whole and only the cores were short.
Stores also missed the 300 ms in which they must count their packs. `cluster wait` needs one moment without any problem, and had none. Two seconds later, only one pack or busy store was left.
So on starved cores the rule for half-cut links adds elections. That is open.

In both runs every check of saving, delivery and replay held.

## The partial restore

The scenario passed with its seed, as did a variant that lost each of five other segments in turn. So did the reads of a seventh restore, beside 150 busy loops, in up to 13 s each. Every hole gave `data_loss`, and every other stretch the old records.

By the code, a read gives `unavailable` if its node has not confirmed the token for 3 s, if no replica answers for 15 s, or for any error that has no code. A hole gives it too while one replica is silent, and the checker's message does not tell that from a readable stretch.
The checker kept only the code. It now keeps the words, the node and the time, and still reads once.

## The changes to the checker

| Change | Strictness |
|---|---|
| `charge` allows for late releases | As above. Two errors are planted in the new scenario. |
| An Estimator may get `outcome_unknown` | Only if the job's log has it, the result fails alike when found again, and its agent was killed since the last good run began. One kill excuses one. An unfounded one is planted. |
| Errors are planted in an account that no fault reached | All 28 were caught, in a run where a fault again reached the heavy user. |
| `users-elections-*` judge the streams once when the faults end | Stricter. A run whose jobs took 57 s to end had judged none, and failed `coverage`. |
| The case of a long record has 1,000 s | Its limit on memory is the same, and the script must now succeed. |

## Every run

| Scenario | Product | Result |
|---|---|---|
| `users-elections-3` | 794c98bf | **Failed** `served`: a booking for 1.5 s ahead took 1.84 s to reach the grid across a kill, and got `late`. That is true, and the check stays. |
| `users-elections-3` | 794c98bf, printing refunds | **Failed** `coverage`, as above |
| `mix-all-3`, `device-kills-stale` | 794c98bf | **Failed**, as above |
| `years-disaster`, and two variants | 794c98bf | Passed. The variants skip restores, so only their reads count. |
| `users-late-release` | 794c98bf | Its first draft paused too early, and **failed** `coverage`. It then passed twice. |
| `users-elections-3` with the ported checker, and `users-selftest` | Semantics 6 | Passed |
| `years-plans`, with the agent killed every few seconds | Semantics 6 | Passed three times. Only the third, with longer commands, met `outcome_unknown`, twice. |
