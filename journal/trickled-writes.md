# The log waited behind large files

## Problem

At 5,000 jobs a second, routes stalled for about 100 ms every three seconds, and their p99 was 60 to 100 ms beside a median of 5.

**Our guess was the leader's collector, and was wrong.** Nodes do collect about that often. And the stages seemed to clear the disk: commits had a p99 of 90 ms, and the log's syncs one of 4.
But a log makes one sync at a time, so a stall of 100 ms is one sample among 50,000, while every commit behind it is one too. The benchmark now shows each stage's longest time.

`start-storm --scale 1.25 --duration 12`, with five replicas on 32 idle virtual cores, stopped before the checks:

| | Routes' p99, ms | Submissions' | Longest sync |
|---|---|---|---|
| Before | 69, 99 | 92, 126 | |
| The same, with the data folders in memory | 10 | 27 | |
| With the three smaller changes below | 27, 30 | 42, 44 | 74, 49 |
| Those, in memory | 10 | 27 | 4 |
| Those and the rule, on a later commit and another such machine | 15, 14 | 36, 43 | 10, 13 |

Collections took 80 to 140 ms in the runs in memory too, and did no harm. The runs of the first row waited 29 and 32 processor-seconds for their host, and the others under 2, so that row may be too high. The second run of the last row also had [other goals for admission](one-admission-rule.md#other-goals).

## Cause

A catalog wrote a run of 10 to 50 MB into the page cache, and then synced it. The disk got all of it at once, and the log's next sync waited its turn. Every replica has the same changes and woke on the same beat, so all did that together, and no majority was left.
That also holds on separate disks.

## The rule

**Every file of a node goes to the disk as it is written,** in pieces of 512 KiB, of which two at most are on their way. It lies in `platform/disk`, so it covers catalogs, packs, scripts' files, indexes and the cache of records. The last two were otherwise left to the kernel, which writes half a minute's worth at a time. Only a worker's spilled data is exempt, as it need never reach the disk.

One thread synced 8 KiB each millisecond, while another wrote 60 MB. These are eight tries each, on a disk that others used too.

| The large file | The other's longest sync, ms | Its own time, ms |
|---|---|---|
| None | 1 to 9 | |
| Written, then synced | 23 to 34 | 53 to 78 |
| Each 512 KiB sent and awaited with `sync_file_range` | 1 to 10 | 86 to 164 |
| Each 512 KiB synced | 0 to 13 | 96 to 151 |
| Removed | 5 to 18 | |

A sync for each piece is portable, but commits the file system's journal each time. Awaiting the piece before the last keeps the disk busy meanwhile. `sync_file_range` takes a failed write's error away from the next sync, so the write returns it.

## Three smaller changes

They were timed only together.

| Change | Why |
|---|---|
| A busy catalog rests for a random time, and saves after 16,384 changes, not 8,192 | Replicas save apart, and fewer jobs are stored both live and ended. |
| The grid's host and the feed count each state of a job at its size in memory | The host counted only arguments and results, and so kept 30 s of states. On five cores at 1,600 jobs a second, states took 24 MB of a node in place of 47. |
| A node does not begin its turn's collection while Go is in one | `runtime.GC` waited for that, and then made a second. Three of one worker's ten were such. |
