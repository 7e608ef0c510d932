# All copies run ahead, behind a fence

## Problem

With [the gate](gate.md), copies ran only committed entries, so every step of a route waited for a commit and then for the copies. Running them together saves a round trip each time.
But a copy cannot undo an entry. If a new leader lacks one that two copies have run, both go back to a checkpoint, and their shard stops for seconds.

## The rule

A replica takes the lead only once two workers of each shard have promised that they have run nothing past the end of its log, and will not until a later entry is committed.
A worker that has run further hands those entries back instead. The replica adds them to its log, and asks again.

- **Raft is untouched.** The entries keep their term and index, so to Raft they are the old leader's append, come late. No acknowledgement is sent, and only a replica that has [proved its disk current](stale-disks.md) stands.
- **No worker can change the log.** The replica that feeds a worker sends a checksum of each entry, its term and its index, and the candidate checks that.
- **No clock ends a promise.** A later commit shows that the asker can no longer win. So a needless fence costs one commit, and a replica that is cut off stops nobody.
- **It costs an election no time,** as it is asked for along with the pre-votes. One silent worker of three is not waited for, and may go back alone.
- **No result rests on it.** A vouch names the last entry that its copy had run, and the leader keeps it from the gate until that is committed. Digests and all other claims speak only of committed epochs.
  Crossings to the same lane pass at once, since their stamps follow their causes in the same log.

## Options

| Option | Verdict |
|---|---|
| Run only committed entries | Built, and slower; see below. |
| The winner fences two copies, and proposes their tail again | Not built. Raft's own first entry shifts every index, which a checkpoint's digest covers. The tail would have to pass admission, and the round trip comes after the election. |
| Followers feed the copies what they have saved | Not built. It saves half as much, and with five replicas such an entry can still be lost. |
| Copies keep a log for undoing | Not built. Every write of a cell would pay for it. |
| **The candidate takes the tail back** | Chosen |

## Numbers

`corvane` with five replicas and one lane, against [running only committed entries](experiments/committed-entries-only.patch). Times are in ms, for the linked route unless a row says otherwise. Every check passed.

| | Committed only | Ahead |
|---|---|---|
| Median, with node faults for 15 s on an idle 32-core machine, in turn | 19.4, 17.2, 21.2 | 11.7, 11.5, 11.5 |
| p99 | 38, 31, 57 | 24, 25, 29 |
| Longest | 65, 80, 132 | 60, 52, 67 |
| System cores | 15.5, 14.2, 14.8 | 14.7, 14.7, 15.0 |
| Median round trips with `--scale 0.1 --round-trip 40ms`, one run on 6 busy cores: unlinked | 3.3 | 2.2 |
| Linked | 7.9 | 4.6 |

A producer could have only 32 offers unanswered, so at that distance its inputs waited 3 ms for company. With 128, the linked route took 4.45 round trips, and 5.8 on three lanes.

A leader's own slow disk no longer shows in the routes, because neither the feed nor the gate waits for it: the p99 during that fault fell from 353 to 19.

## Limits

- Only a whole entry can be handed back. A worker with at least half of a lane's shards is sent whole entries, for up to twice the bytes. One with fewer is [while links have room](wide-lanes.md), and otherwise gets only its committed inputs. A lane with one replica does not run ahead either.
- If two workers of a shard are silent for a second, the lane goes on without their promises, or it would accept no input until they returned. Both may then go back, as when a partition leaves them with the old leader.
  If no shard has two promises, no route could end anyway, so the wait is a second for each 16 MiB since the last checkpoint, up to 3 s. After that the mesh gives up their connections.
  With `corvane --scale 0.2` on 8 busy cores, a cut of 1.6 s then stalled routes for 2.3 s instead of 8.8. Letting the copies that go back share one feed, by itself, gave 8.2: they wait for cores.
  The stall is the time that they need to run all since the checkpoint again, which bytes underrate: at `--scale 0.1`, cuts of 1.6 and 2.8 s stalled routes for 4.6 and 8.6 s. Always waiting 3 s gave 1.9 and 8.3 s, in one run.
  That only moves the line, and accepts no input meanwhile, so it was not kept. `TestWorkersThatAreCutOffWithTheirLeaderDoNotGoBackTogether` is marked as expected to fail.
  Three more ways were weighed, and not built. The copy that is left could hand over its state, but two copies would then rest on one's word. A copy could keep its state if the lost entries had only markers for it, but the new leader puts other inputs between the same markers. And every copy could keep a state of its own from a second ago, at the cost of [checkpoints that often](catching-up.md#options).
  A shard's copies now [keep to different machines](shared-cores.md), so without zones it takes the loss of two.
- While a lane is down, relays pass only commands of epochs whose end the copy knows to be committed, if it has run any uncommitted entry.

## The model

`model_test.go` in `internal/journal/fence` searches every state, with the product's own code for two workers. The third promises anything. Appends and feeds may come at any later time, and replicas lose uncommitted entries.
It checks that the two never both go back, that no committed entry is lost, and that no copy takes a wrong entry for committed. Each of seven planted bugs breaks it.

| Replicas | Each leader's proposals | States | Runs |
|---|---|---|---|
| 3 | 2, 0; or 1, 0, 0 | under 500,000 | always |
| 5 | 1, 0 | under 500,000 | always |
| 3 | 3, 0; 2, 0, 0; or 1, 1, 0 | 2 to 6 million | with `-large` |
| 5 | 2, 0 | 2.7 million | with `-large` |

It takes Raft as given, and leaves out the copies behind each worker's tail, the timeout, handovers, workers' restarts and changes of members. No entry is fed ahead past such a change.

## What failed

- A model of three real workers did not finish. Two suffice, since the property is about a pair.
- We planted a bug that counted handed-back entries as a promise, and the model found nothing. It was right: the worker stops at the end of what it hands back.
- A leader without a majority goes on feeding markers, so copies did not notice that their lane was down, and a queued command missed its window. Only committed markers now count.
- The wait for silent workers was 100 ms at first. Two copies then went back in 4 of 900 simulated seeds, each during a partition. Now they do in one, whose partition lasts 1.2 s. No result was wrong in any.

## Second reading

Handing back can lose or change no acknowledged entry. It only lengthens a proven voter's log within the term of its last entry, and nobody counts that as an acknowledgement.
The window between the tail and the copies had [one hole](bugs/own-feed-after-a-lost-entry.md), now closed.

Each run below was on at most 6 cores of a busy machine, and no answer was wrong.

| Tried on real processes | Result |
|---|---|
| The whole audit | One route stalled for 2.4 s, when the link between two journal nodes was cut. A gateway that cannot hear a leader now [ends its streams sooner](replies.md). |
| `corvane --scale 0.1`, with the data lane's leader killed, paused or cut off every 3 s, once with a worker | No second's p99 passed 0.5 s, and only that worker went back. |
| The leader and two workers cut off for 1.6 s | Both went back, as the limits say, and routes stalled for 5 s. With all journal nodes restarted and more leaders failed meanwhile, it was 12 s. |
| Five workers built with `-race`, with such faults while shards moved | No race |
| 1.6 times the load that 3 cores carried, on five replicas and five workers | The two lanes changed leaders 5 times in a minute. The shards spread to all workers within 6 s. |

Three changed tests had lost a check, and have it again: that a message waits for an epoch's last piece, that small offers in flight are bounded, and that a leader which inherits an upgrade's switch dies too.
The tests of ceilings and of workers' control inputs are stricter than before. The others only follow moved code, new messages and new defaults.
