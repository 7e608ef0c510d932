# One gate for all outputs

## Problem

Under semantics 3, a copy held its outputs back until its twin had claimed the same, but only for 250 ms, and not for a twin that was late. What left alone got a receipt and was audited.
Audits needed copies that remembered, then copies that went back to older checkpoints, then a referee. Three known wrong answers remained, and a flipped bit in a queued command
reached its agent beside a healthy twin, because the sender did the checking.

## The rule

A lane's leader passes a reply, command or crossing only when two different workers vouch for its bytes, and it hashes the bytes that it passes. [A third copy](three-copies.md) hides a slow or dead worker.

No rule can let a lone copy act. Take one run with a right copy whose peers are dead, and another with a wrong copy whose peers are slow. Until a peer speaks, the leader gets messages of the same form in both, and
cannot compute the right one itself. So whatever it passes after any wait in the first run, it also passes in the second. Likewise, nothing checks the leader or an agent after the match, so their memory is trusted.

## Options

Only the chosen ones were built.

| Question | Chosen | Rejected, and why |
|---|---|---|
| Who matches? | The leader of the sender's lane | The sender: bytes can change after the match. Each receiver: three times the packets, and the logic again in gateways and agents. |
| Who sends bodies? | Two of three. The gate asks if it has two marks and no body. | One: a slow worker would cost every hop a round trip. |
| Commands | All three send them whole, and the gate keeps only hashes | Numbered streams: a relay could not use those without a leader, and agents sort commands anyway. |
| Running ahead of the commit | All copies, behind [a fence](fence.md) | One copy: the gate needs two to answer. |
| Who knows that a reply is delivered? | The leader, from two copies' word and its own relay's. It journals the epoch. | Each copy with its own relay, as before: one worker's word made new copies skip replies. It also needed wards, inheritance, and a margin by which verification waited. |

Two things followed that the sketch lacked. Leaders now offer crossings to each other, and two of them can be cut apart while both keep their majorities, so offers take a bypass through another replica.
And a copy must keep an output's mark after it has heard that the output is done. Otherwise a copy that missed that news finds no second voice before the next leader, and its epoch never settles.

## What one worker can still cause

| Its word | Effect |
|---|---|
| A cell's end, failure or booking | None: these are crossings to the grid. |
| An epoch is stamped, or its replies have passed; a stream is done up to some number | None: each takes the second highest word. |
| It began after some replies, or withholds them | If only one other copy vouches for them, listeners are told of a loss, and read the log. |
| A control input | Refused. |
| Its cores cannot keep up | None, if [two other copies can](bugs/one-workers-ceiling-slows-all-copies.md). |
| Digests, a cell's progress, checkpoints, records | None: two must agree, or the bytes must match [an agreed digest](agreed-checkpoints.md). |
| Load, memory, timers, troubles, whom it reaches | Placement, admission, the pace of epochs, the lead, and notes in status. No result depends on them. |

## Numbers

`reprise bench workloads/corvane.json --scale 0.1 --duration 12 --node-faults`, on 6 cores of a busy machine, in turn with the third release. All six runs carried their load and passed every check.

| Route p99, ms | 09fbddb7 | The gate, with three copies |
|---|---|---|
| The whole run, fast loops | 115, 187, 185 | 114, 65, 44 |
| While a worker is 200 ms slow | 177, 182, 160 | 38, 41, 32 |
| While the data lane's leader is killed | 139, 150, 124 | 87, 112, 86 |
| System cores | 3.4, 3.3, 3.4 | 3.1, 3.1, 3.5 |

Where cores are short, the third copy costs more than the gate saves. On the same 6 cores, in single runs of 8 s, the calm p99 went from 67 to 127 ms at `--scale 0.35`, and from 35 to 17 for `hot-service`.
`one-huge-job` has its parts slowed as it starts in either build, but now left its devices over 5% idle in three runs of three, which fails a check. The third release passed all three.

Nothing was measured with distance between the nodes, where the lost round trip will show.

## What the tests found

`vouch/book_test.go` runs the copies' books against gates under seeds, with lost and overtaken messages, elections, restarts and flipped bits. Seed 193 stalled: a copy carried one leader's word that
replies were delivered over to the next, and so did not vouch for them. With that mended, 60,000 seeds pass, and three planted bugs are caught.

Reading found one more stall. On full disks, each worker can be filled by the crossings of other cells than its peers are, so that none is seconded. Such a copy now starts again after 30 s, and names the problem.

## Second reading

One worker of three was built to be wrong in one way at a time, on real clusters. Three jobs, each with two parts of 11 MB, passed messages and replies of 750 kB.
Three times in each run, a journal node was killed together with one worker or with all.

| The worker | Outcome |
|---|---|
| Changes every crossing, reply and cached record | No effect. No output was lost or repeated. |
| Changes a gate in every device command | No effect, with a leader or with the lane's only replica killed. With a sound worker paused too, no command ran, and each ended as `window_ended`. Two such workers did get wrong counts, either way. |
| Reports a digest under epoch 0 | [It outvoted both sound workers](bugs/a-digest-of-epoch-zero.md). Fixed. |
| Spoils every checkpoint | No wrong answer, but the log never shrank, and no reply came for 12 s after all workers had restarted. Others now store the checkpoints, and the longest wait was 3.5 s. |
| Names packs that no replica has | No wrong answer. The archiver now treats it as one that spoils them. |
| Is sound, but runs for 1 ms in 20 | A job that only computes got a quarter as far, since a cell kept to any worker's lowest ceiling. [Fixed](bugs/one-workers-ceiling-slows-all-copies.md). |

Reading found three more, each now fixed and tested. [One worker could withhold a reply for good](bugs/a-reply-that-one-worker-withheld.md). A recovery could cut a log back to only a spoiled checkpoint.
And a copy whose state took two checkpoints to load started again for ever. A tie ends though a run is dead or slow to load, but names no loser if the load takes over 10 s.

A stream's `through_epoch` could [pass replies that it had missed at a new journal node](bugs/replies-missed-at-a-new-relay.md), which is fixed.
In the simulator, crossings go around a one-way cut between any two leaders, and no hash waits over a second for them. Hashes waited 3.4 s when the control lane's leader could not hear a data lane's, until [reports went round the cut too](one-feed.md#faults).

| Changed test | Verdict |
|---|---|
| Any reply in the simulator might come 2.5 s late | Too loose. Only one that a new leader or copy inherited, or that waits behind such a one, may now, counted from the handover. |
| 120 copies started for a slow worker, up from 55 | Too loose. It is again one share for each of five trials, and a share is now 12. |
| Two more seconds for the control lane's lead to move | Too loose. It has one second again, from when a worker first needs it. |
| Offers by lanes' leaders count as prompt, except in the planted run | Too loose. They now count in neither run. |
| A job ended to make room is planted, and not real | Sound: no lane takes that input now, and the grid's and debugger's tests still run it. |
| Bits flipped in two journal nodes at once | Wrong: in seed 71427 both came to the same wrong digest, and outvoted the third. The rule is for one wrong copy, so a seed now has one such node. |
| The storm of flips has more checkpoints | Sound: the floor stayed, and more bits flip. |
| Placement with one more worker; an agreed digest in the full lane's test | Sound: the same questions, for three copies. |
| Twins, audits, recalls, and outboxes under earlier semantics | They went with their mechanisms. `TestNothingThatOneCopyDoesWrongTakesEffect` demands more than they did. |

## The rules in force

- Copies repeat an output to each new leader until its epoch is settled or [delivered](replies.md#undelivered-replies), and a command until its outcome is in the lane.
- While a lane's marker is overdue, for up to 6 s, copies also send commands to the relays on the control lane's nodes, which apply the same rule.

A new leader passes all later replies again. If no two copies have some of them, because the others began from later checkpoints, it gives those up. Gateways read them from the log, and agents are told of a loss.
It does the same if one copy began after them, and the others have not both vouched for them in 5 s.
