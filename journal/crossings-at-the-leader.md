# What a crossing costs its leader

## Problem

`one-giant`'s burst was put down to a lack of cores. But a probe of each actor's turns showed 9 of 32 idle, and the lane's one thread busy for 78% of the time when calm, and 87% in the burst.
Every step of a route queues there: a vouch, a follower's answer, a feed. Commits then queue, so the beat lengthens, and each of a wide route's five visits takes longer.

Half of that thread went on crossings. For each, it did this:

| Step | Before | Now |
|---|---|---|
| A vouch that came before its commit was divided into crossings to the same lane and the rest | Two copies of the vouch | A `gate.Part` names each half. An empty rest does not wait for the commit. |
| The bodies, which two copies send | Each was read, and hashed twice, even if the crossing had passed | Only the first for each mark. The second copy's mark counts as a terse copy's does. |
| Votes | The stream was advanced after each | Once for a run |
| A crossing to the same lane | It was read, packed into an offer, read and hashed again, and read to be admitted. The answer was a message to itself. | It is admitted as one that came by a [shortcut](shortcuts.md) is. The writer calls back at the commit. |

No message, stored byte or replayed decision changes. A body still passes only if the gate has itself found it to have the mark that two workers vouch for, and has checked it as its lane would.
A damaged second body now goes unnoticed, as it is never used.

## Numbers

| | Before | After |
|---|---|---|
| The thread's millicores on vouches and crossings, at 0.7 of the wide job's load on 16 shared cores, after the first change | 196 | 143 |
| A run of 32 crossings from three copies, before and after the third change, µs | 5.4 to 6.1 | 4.4 to 4.8 |
| Reading 256 crossings' heads, before and after one loop reads all their numbers, µs | 11.1 to 15.0 | 9.6 to 11.0 |

These are of an 11 s cut of `one-giant` with its burst, on a quiet machine of 32 cores, without node faults or checks. "After" lacks the two changes just above. Cores that the host took are in brackets.

| | Before | After |
|---|---|---|
| The thread's busy share, calm; in the burst | 0.78; 0.85 to 0.88 | 0.65; 0.72 |
| A message's wait for its turn there in the burst, ms | 0.9 to 1.4 | 0.3 |
| A commit's median in the burst, ms | 6.1, 6.2, 8.7, 12.6 | 4.3, 4.5 |
| The wide class's median | 19 (0.1), 22 (0.2), 22 (0.4), 26 (1.4) | 16 (0.1), 19 (0.7) |
| Its p99 | 74, 65, 96, 224 | 63, 75 |

The first two runs before were on another machine of that kind. So the stages gained clearly, and the p99 by no more than its noise.

## What went wrong

- **Offers did one more thing.** On a full disk, they let crossings use the reserve while a job is being cancelled. Without them a cancelled split job never ended there, which `TestJobsCanBeCancelledOnFullDisks` showed. Both ways now ask for the reserve.
- **Reading a number from one word, without branches, was slower:** 16.3 µs against 11 to 15. Lengths repeat, so the processor guesses them, and need not wait for one number to begin the next.

## Not built

| Option | Why not |
|---|---|
| The gate as an actor of its own | It would take a third off the thread, but add two hand-overs to each visit, and workers address the lane. |
| Checking bodies on the goroutines that decode them | That is now a thirtieth of the thread. |
| More lanes for a split job | It is the way to more than one thread, but crossings between lanes wait for a commit. Not timed. |
