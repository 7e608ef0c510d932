# Shortcuts between distant lanes

## Problem

With 40 ms between all machines, a call to a job in the same lane took 4.2 round trips, and one across lanes 5.4. We took the cause to be three commits in a row, since a crossing to another lane waits for its cause's commit.

**That guess was wrong.** A lane's copies run an entry [while it is being committed](fence.md), and their vouches reach the leader when the followers' answers do. Even under load, a vouch waited a median of 0.9 ms for its commit.
The round trip is the two hops from one leader to the other, and back. So a design gains only if the other lane hears of a crossing without its own leader.

## Options

A hop is half a round trip. A route from an agent through lanes A, B and A has 10.

| Design | Hops | What it needs | Built |
|---|---|---|---|
| The callee runs ahead: A's leader passes crossings on before their commit | 10 | Records that void stamps, and [readers that heed them](leaderless.md#a-voiding) | [The calm path](experiments/callee-ahead.patch) |
| The same, and A's workers vouch straight to B's leader | 8 | The same | [The calm path](experiments/callee-ahead-by-shortcut.patch) |
| One node leads both lanes | 8 | A replica in common, whose link carries both | [Yes](experiments/gathered-leads.patch) |
| **A's workers vouch straight to B's leader, and A's voters tell it what they have saved** | 8 | Packets | Kept |
| B's leader stamps at once, and its followers hold the entry until A's leader says so | 8 | A lost cause ends B's term, and sends its copies back | No |
| [Callers live in their service's lane](separate-machines.md#what-lost) | 8 | A popular service fills its lane | Earlier |

## Numbers

`corvane --scale 0.5 --duration 8 --replicas 5 --round-trip 40ms` on 32 idle cores, three runs of each build in turn, with five journal nodes, or seven for six lanes. Every check passed. Times are in ms, for the linked class, which was the slowest.
The host took cores from the runs marked \*, so cores and packets are from the others.

| Lanes | Build | Median | In round trips, at best | p99 | Cores | Packets a second, in thousands |
|---|---|---|---|---|---|---|
| 1 | No call crosses | 171, 171, 171 | 4.28 | 238, 213, 215 | 9.6 to 10.0 | 30 to 32 |
| 3 | Before | 215, 217, 215 | 5.38 | 262, 262, 260 | 11.8 to 13.4 | 50 to 57 |
| 3 | The callee runs ahead | 213, 213, 226\* | 5.32 | 257, 257, 293\* | 12.2 to 12.6 | 56 to 57 |
| 3 | The same, by a shortcut | 173, 173, 180\* | 4.32 | 217, 217, 231\* | 12.6 to 12.9 | 60 to 63 |
| 3 | One node leads all | 171, 173, 173 | 4.28 | 215, 217, 217 | 11.3 to 11.7 | 45 |
| 3 | **Shortcuts** | 175, 173, 187\* | 4.32 | 219, 217, 240\* | 12.6 to 12.8 | 56 to 62 |
| 6 | Before | 222, 217, 252\* | 5.43 | 268, 265, 368\* | 14.0 to 14.4 | 72 to 82 |
| 6 | **Shortcuts** | 180, 178, 182\* | 4.45 | 228, 224, 231\* | 14.1 to 14.7 | 79 to 84 |

The aim was 4.3. Three lanes are at it within the histogram's step of 1%, and six miss it by 0.15.

- **Running ahead gains 2 ms by itself, and about 1 on top of a shortcut.** That is a sync, where the disks are quick. It is not worth making commits provisional, so its voiding was never built.
- **One node leading all is as fast, and cheaper.** But that node then sends every lane's bytes, and its death stops them all. Wherever that will do, one lane does too, on two cores less. And lanes that share no replica gain nothing.
- **Shortcuts keep the lanes apart,** for about a tenth more packets. The difference in cores is within the noise.

Other loads ran only on four nearly full cores, at `--scale 0.1` on three lanes, three times each with and without shortcuts. With 40 ms, `one-giant`'s slowest median fell from 284–302 ms to 233–270, on the same 2.7 to 2.8 cores.
With no distance, it and `corvane` took 3.4 to 3.5 cores either way. Their p99s ranged from 44 to 179 ms, too widely to compare. A test shows that machines so near send none of these messages.

## The design

B's leader counts A's voters, and so learns of A's commit at the moment that A's leader does. It puts the vouches through a gate of its own, and stamps what passes.

- **Nothing is stamped that might be undone.** So a commit stays final, and no format, reader or rule of replay changes. Nor does the fence: a candidate cannot win without an entry that a majority has saved.
- **The long way stays.** A's leader still offers every crossing, and B drops whichever comes second. So shortcuts are never answered, repeated or handed over, and any fault on one costs only the hop.
- **They are used only where a hop is dear:** if A's fastest commit and its round trip to a majority both take 10 ms, and B's leader is on another node and in another zone. A lane has them to the eight that get most of its crossings.
  Each further lane lets their messages wait 0.5 ms for company, so that a sender's packets do not grow with the lanes. With six lanes that is up to 2 ms each way, and probably most of their miss.

### Counting from outside

A majority that has saved an entry in its term does not make it final here, since [a disk may come back older](stale-disks.md). A voter can say that it holds the entry, lose it, and take its census before the others get it from a late append.
The leader is safe from that, because the census waits for its report. Another lane's leader is never asked.

So each word carries a hash of the voters and their runs, and only equal hashes count together. Whoever has answered the census has seen the new run. A late message could bring the old one back, so a run counts only once it has answered a probe.
A voter that is [absent](lost-machines.md#absences) counts as having no run, and a word stops at a change of members.

## Checks

The guard's model now runs each of its 21 lanes a second time, with the commit counted outside and appends that outlive their leader. The largest has 3.3 million states, and those over a million need `-whole-model`.
It breaks if words name no runs, if any run is believed, or if an absent voter is named. It takes as given that the entry which settles an absence decides the fate of all before it.

One simulated seed in eleven puts the machines 12 ms apart. The simulator counts every word that is sent, and demands that each entry which anyone could take for committed outlives its term.
It catches three planted bugs: a vouch that hides being ahead, a quorum of one, and two workers with the same fault.

Of 1,060 fresh seeds that were all run far apart, one failed, [for a fault of the checker](bugs/the-check-of-repeats-read-an-old-clock.md).

## What is left

- The first calls to a lane go the long way, until its leader's next tick and a hop. So do crossings of over 64 KiB at once, and those to the grid.
- Machines a few milliseconds apart get no shortcuts, since packets are what limits them. The threshold of 10 ms is a judgement, and was not measured.
- Four round trips are the floor of any design in which a leader orders each lane. Only [workers that order their own inputs](leaderless.md) get under it.
