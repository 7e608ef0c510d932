# An old cluster repairs and restores in seconds

## The problem

A new replica read each archived segment's receipt in turn, at 20 to 70 ms each. It then ran the grid from the founding to build its catalog, and read every segment again for its map of cells.
A restore did the same, after several listings of every object. A year has half a million segments in an idle lane, and five million in a busy one.
The archive also trailed by a segment of up to a minute, and by 15 s more for each dead replica. And one missing receipt made all of it useless.

## What was built

| Change | What it removes |
|---|---|
| **Rolls.** Each thousand summaries are also one object. An index writes them to its disk as they come, and a file marks them unproven until they lead to the log. | 999 of 1,000 requests, and 512 bytes of memory for each segment |
| **Ten reads at once**, where there is no roll | Nine tenths of the wait, also in an earlier release's archive. An upgraded cluster writes its rolls from its indexes. |
| **A lane is listed from its latest roll.** The patrol still lists all of it, in two bits a segment. | 2,000 pages for each million segments, several times in a restore |
| **Copies of tables.** The catalog's files go to the archive every 16 segments, and the map of cells' every 256. A copy is used only if its mark is a seal, or a segment, of the reader's own history. | The run of the grid from its founding |
| **A segment ends 5 s after activity.** A restore needs an epoch in every lane, so the signs of activity are in the seals, which all lanes see: a short epoch, or a leap of the chain. | Most of a disaster's loss |
| **A replica asks those before it how far they have archived**, and waits only for those that keep up. | 15 s for each that is down or has just restarted |
| **Holes.** Segments that are gone keep their numbers, and every read of them fails. Expiry and `restore --partial` both make holes. | The refusal of an archive that has lost objects |

## Measured

Real processes on three cores of a busy machine, with SeaweedFS behind a proxy that adds 20 ms to each request. One run each, and two for the million.

The segments are **synthetic**: a real archive of about 25 segments a lane was renumbered behind empty ones, each with 20 random job ids in its summary.
For the million, the server held the 2,000 rolls, and of the empty segments' receipts only the oldest and the last thousand. The catalog had 24 jobs.

| Segments in each of two lanes | 500, before | 500, after, without rolls | A million, after |
|---|---|---|---|
| Restoring one node | 16 s | 5 to 6 s | 15 to 21 s, in at most 128 MB |
| Starting | 3.6 s | 3.3 s | 3.3 s |
| Starting without `history/`, until it is whole | 14 to 15 s | 3 to 4 s | 16 to 18 s, in at most 235 MB |

At the earlier 21 ms a segment, a million would have taken six hours.

What a disaster would lose is the age of the oldest acknowledged submission beyond the archive's cut. It was sampled for 35 s in each state, with three submissions a second, three replicas and two data lanes.

| The first replica is | Before: median, worst | After |
|---|---|---|
| Healthy | 9.5 s, 19 s | 3.4 s, 6.2 s |
| Killed | 29 s, 46 s | 3.5 s, 6.0 s |
| Just restarted | 18 s, 30 s | 3.7 s, 6.1 s |
| Paused | 31 s, 46 s | 5.1 s, 8.8 s |

With packs written one by one, and 2 s of waiting for a paused replica at every segment, the first and last rows' worst were 7.4 s and 9.3 s.

## What it costs

| One data lane, scaled from two minutes to a day | Before | After |
|---|---|---|
| Idle | 5,760 objects, 34 MB | The same |
| One job that wakes each second | 11,500 objects, 1.27 GB | 71,000 objects, 1.38 GB |

- A lightly loaded lane has six times as many segments, so a replay of the whole grid from the archive makes six times as many requests.
- Age still costs about 14 µs and 512 bytes of a replica's disk for each segment. The first list of checkpoints after a start reads every summary, which takes 2 s for a million.
- A new replica of lane 0 downloads the whole catalog, at about 380 bytes a job.
- A table's bytes are uploaded again whenever its runs are merged. By calculation that is about ten times in a year, and only a horizon deletes the old copies.
- A restore without `--partial` no longer notices a lost receipt that is neither the oldest nor among the last thousand. Its history is not cut short, and the new cluster's patrol names the loss.

## What was not built

- **Reading old summaries on demand** would cost nothing for age. But each cold search would take twenty requests in turn, and no chain of summaries would show that an archive without a name is the cluster's own.
- **Overwriting one object with the open segment** would add no objects. But the nodes of a restore must all read the same bytes while the old cluster runs on, and every reader would need a second kind of segment.
- **Cutting every lane each 5 s** would give an idle cluster twelve times as many objects.
- **Ending a partial restore at the first loss**, or starting it after the last, gives up one side for nothing. Only a loss after the latest checkpoints has to end the history.
  If some shard has lost a pack of every checkpoint that the segments go on from, nothing is restored, since no rule lets a grid go on without a shard.

## Second reading

Under `workloads/small.json`, at 2,700 inputs a second on four shared cores and with a folder as the archive, the last restorable seal was 3.6 s old at the median, and at most 6.3 s.
With a replica killed, those were 3.1 s and 5.7 s. That is one run, with about 50 samples in each state. The target load was not tried.
[The horizon's entry](horizon.md#second-reading) has what broke in indexes and partial restores, and the verdict on the changed tests.
