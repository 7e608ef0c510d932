# One rule for who leads

## Problem

Six rules moved a lead by choice: a follower's request, a leader short of sound disks, the word of workers and agents, a leader that was leaving, the return to the preferred node, and the control lane's spreading of bytes.
A seventh changed the preferred node within a zone. Four kinds of memory restrained them. Each cured one run on [separate machines](separate-machines.md), and together they still did harm:

- Only delay counted, so three leads of eight went to two-core followers before any load.
- Every failure cost two moves, as the lead went back to its first holder.
- The spreading stopped while any lead was not with its preferred node.

## The rule

The leader polls its followers, each second in calm and each 40 ms after news. A poll has them probe each other, so each report says how its sender would commit, and what cores and leads its node has.
`leads.Rank` goes through seven reasons, and at each drops the replicas that are clearly worse than the best of those left:

| Reason | The leader | Stands for a delay of |
|---|---|---|
| Unwanted | Is leaving the lane | 1 s |
| Sick | Reaches too few disks that take writes | 1 s |
| Stranded | Is reached by fewer workers, or by no grid | 1 s |
| Slow | Commits more slowly, beyond what load explains | The difference |
| Away | Is outside the preferred zone | 0.5 ms |
| Named | Is not the one that the topology has just chosen | 1 s |
| Crowded | Has more to lead for each core, up to eight | 1 ms for each lead per core. 5 MB/s weigh as one more lead. |

**The margin** is a third, and for delays also 3 ms. A machine with half the leader's cores must be 3 ms quicker still, and one with a quarter, 9.

**The wait** is the price of a move over the harm of staying: 250 ms for 5 ms, 2.5 s for the wrong zone, and 10 to 20 s for one lead too many. Each recent move for the same reason doubles it.
That count goes with the lead, and falls only while the reason is gone. [One that falls with time](leadership.md#starved-machines) settles at the rate at which it forgets.

The wait has floors, each from a run or test that failed without it, and most older than this rule:

| At least | When |
|---|---|
| 100 ms; 250 ms | Always; for a delay under 50 ms |
| Eight commits | Disks are all slow, and a follower may have been lucky |
| 1 s | The lane is heavy, and its leader may yet share its sending. Or one worker alone complains: 4 s if it may be slow itself. |
| 100 times the followers' stalls beyond 12 ms; twice the growth of the grace | The machines are starved |
| 4 s; two minutes for a delay | The last move cured nothing |

The first replica in the topology is handed the lead once, when the lane begins or it is newly named. A node that comes back gets a lead only if it has more room, or the zone needs it.

**A handover** names the leader's last entry, and the successor stands once it holds that. Raft's own invitation waits for the successor's sync and answer, and remains as the fallback. If both fail, the leader stands again, [after the others if it is slow](bugs/a-failed-handover-excused-a-slow-leader.md).

## What it replaced

| | Before | After |
|---|---|---|
| Places that decide on a move | 7, in four packages | 1, and the takeover below |
| Memories of past moves | 4: all moves, handovers, uncured delay, each node's word | 1, with a count for each reason |
| Moves that change the topology | 2 | None |
| Named constants | 34 | 34 |
| Lines, without tests | 803 deleted | 872 added, and 16 since |

So the code is no shorter, though 450 lines were expected to go. Measuring stays whoever decides, and cores, leads held and the quicker handover are new. What is gained is that 339 of those lines are pure, and have tables and properties for tests.

## Measured

Simulated time from the fault to a new leader, in ms. The first five rows are the longer of two seeds on jittery machines, and the others the median of 20 or 6.

| The leader has | Before | After |
|---|---|---|
| 5 ms added to its sends | 286 | 406 |
| 20 ms; the same between sites | 336; 423 | 405; 426 |
| 2% of its packets lost | 277 | 382 |
| Syncs of 10 ms | 364 | 581 |
| Syncs of 400 ms | 177 | 193 |
| 80 ms added, in a busy lane; in a quiet one | 344; 311 | 344; 407 |
| A full disk | 153 | 174 |
| Syncs of 400 ms, under load | 401 | 355 |

Escape is up to 0.2 s slower. A leader learns of its followers only by asking, and looks every 40 ms, where they judged each message.

| Count | Before | After |
|---|---|---|
| Moves in 30 simulated seconds, if the leader's link fills in bursts | 4 | 2 |
| If some worker always reaches another replica better | 10 | 4 |
| Moves on real processes: five lanes of five replicas, `corvane --scale 0.25` on four cores, one run with its checks | 6 | 3 |
| Wake-ups a second, of a node with five idle lanes | 60 | 80 |

**A planned move** was timed with [`moving-leads.py`](experiments/moving-leads.py): `corvane` on five replicas and 32 idle cores, with four moves of both leads in 14 s. In three runs each, in turn, the longest route was 63, 29 and 22 ms before, and 23, 22 and 34 after.
The host took the most from the last. So on one machine the move was mostly within 50 ms already, as a new leader tells every producer at once. No move was timed on separate machines.

## What went wrong

| Seen | Cause | Change |
|---|---|---|
| A leader with 200 ms of delay stayed for up to 530 ms after its followers had stalled through the onset, against a limit of 250 | It must notice, ask and invite, and each takes that delay | We had deleted takeovers. One is back, for a delay beyond the grace, at most once a minute (`takeover.go`). |
| All links became 80 ms slower, and the lead moved | A follower's floor still held a sample from before | A standing uses only the last 35 ms of samples. The wait makes a floor of those. |
| On starved cores, 14 moves where the old rules made 6 | A harm of 15 ms was believed after 100 ms, and each such move called for another, to spread the leads | The floors of 250 ms and of the followers' stalls. The second alone left 9 moves, most from the load's first stall. |

## Options

These were weighed on paper.

| Option | Why not |
|---|---|
| One score, a sum of delays | Between sites, a third of 40 ms would hide any crowding. |
| A small machine counts as slow, leader or not | Every lead would flee to the one large machine. |
| The control lane's leader decides for all lanes | It would take a commit there to leave a sick leader, and that lane's own leader can be the sick one. |
| Every replica ranks, and the best one asks | Each has another table, so two can ask in turn. |

## Beside the last release

Its replicas report no standing. They are never taken for faster or emptier, since they would give the lead back to the preferred node, and a new leader still yields when one asks. New followers do not ask.
So an old leader with only new followers is left for silence, for a delay beyond the grace, or by its own rules, and no longer for a smaller delay.

## The beat, which stayed at first

The rule below was [taken later](paying-for-messages.md), with others that save more packets than it adds.
On separate machines a lane without inputs had a beat of 2 ms, since jitter looks like a queue. [A beat that only load may lengthen](experiments/beat-by-load.patch) was timed in a rehearsal of 12 machines with 8 ms of jitter, with `corvane --scale 0.3` on four lanes, three checked runs each in turn:

| | Today's beat | By load |
|---|---|---|
| An input's wait for the beat, p50 in ms | 1.4 to 1.7 | 0.5 to 0.6 |
| A linked route's p50; p99 | 55 to 56; 68 to 73 | 56 to 59; 72 to 82 |
| Packets a second | 36,000 to 39,000 | 44,000 to 49,000 |
| Cores | 10.0 to 10.6 | 10.6 to 11.0 |

The beat shrank, and no route did. We guess that on an ordered link a packet waits for the slowest one just ahead of it, so more packets give the gain back. The host also took more from those runs.

## The seven seconds after a leader's death

These are **still not traced**. The followers there had half the leader's cores, and replays were running. The rule now moves a lead off a small machine if a larger replica is up, within a few seconds for a heavy lane, but whether that was the cause is unknown.
`moving-leads.py` has variants for both guesses. Those with small followers failed for a fault of the script, since mended, and `death+replay` at half the load did not end within 55 s in either build.
