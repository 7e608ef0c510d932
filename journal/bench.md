# Checking a benchmark that is too big to log

## Problem

One failed check voids a run, so the checks must be sound. But `stream.json` at scale 4 is 1.26 million inputs a second, and a run may
last 30 minutes. The generator cannot keep a list of what it sent, and reading back every record would take longer than the run.

## Check 1: sums, not lists

| Option | Why not, or why |
|---|---|
| Keep each acknowledged id, and read all deliveries from the log | 8 bytes an input is 18 GB in 30 minutes at scale 4. Not built. |
| Sample jobs | Misses a rare loss, which is the kind that a failover causes. Not built. |
| Count and sum of tags for each job | Tags are consecutive, so losing 3 and 6 while repeating 4 and 5 passes. Not built. |
| Count and sum of payload words for each job | Chosen. The handler already computes that sum, payloads are random, and it also catches a changed byte. |

Where a job's sums differ from the generator's, the difference must be its logged rejections. Payloads are a function of the tag, so a
rejection record is enough to work out its share. The first plan read the rejections of the whole grid in one query. That reads every
telemetry block of the run, so it was dropped for one query for each job that differs, from the epoch in which it began to end or lost a window.

The sums also give `messages_per_s`, which is therefore what jobs handled and not what was offered. An overloaded run of `corvane.json`
at scale 3 reported 448,000 messages/s of 908,000 offered, with every check passing.

## Check 4: who must be in a scope

"Every job that uses the device" is not decidable from outside for a job that is between admission and its first booking, or is
finishing. The checker follows the grid's reservation records: a job with a granted window on a failed device must be listed, one that
uses the device but holds nothing may be, and no other may, except through its owner's group.

A weak spot: a process that is out of fuel in mid-step when its job is terminated has a logged delivery that it has not counted. That
would fail a correct run. It needs a job that has overdrawn 3 s of allowance, and has not been seen.

## Proof that the checks can fail

`TestSmallWorkload` falsifies one real run in fifteen ways, and each must produce the expected finding of the expected check.

## Slow disks

cgroup `io.max` needs cgroup 2 and privileges, and nodes on one machine share a file system's journal, so throttling one is likely to stall
the fsyncs of the others. Tracing system calls would slow every call. Neither was built. The node takes a flag instead, which wraps its disk
layer, and the benchmark creates a file to switch it on. This is the one fault that is not wholly outside the node.

## The benchmark's own cost

- In large clusters `system_cores` missed workers. They do not listen, and a gateway has links only to those that dialled its node. The control leader
  now relays the question. With seven journal nodes, one gateway had listed 8 of 10 nodes.
- Of the checks on `corvane` at scale 0.5 for 30 s, the grid's log took 0.1 s, every job's inputs 0.3 s, the sample 3.4 s and the replay nearly 10 s. So the log checks were left alone.
  At ten times the load on separate machines, all checks then took 121 s after a run of 20, of which about 33 were the replay. The rest was not broken down, but every query went to one
  journal node, eight at a time, and waited for its own round trips. Queries now go to all nodes, 128 at a time, each is fetched while it is checked, and the longest logs begin first.
  The same jobs and messages are checked. On one machine, twice the load for 14 s then took 7.0 s to replay and 3.6 s for the logs.
- Providers woke every millisecond. They now sleep until their next result, and wake on whole milliseconds, so as to share wake-ups. That cannot help devices that have
  a result in every millisecond: side by side on `corvane` at scale 0.25, the generator took 0.41 cores before and 0.43 after. With node faults it went from 0.50 to 0.37,
  since only the links that a fault can touch now have proxies. Longer ticks would save frames, but add to the waits.

## Wrong guesses

- An answer was assumed to carry the tag that the service replied with. It carries the call's. Comparing the handler with the oracle on the
  bare grid and cells found this before a cluster existed.
- A message was guessed to cost 1.5 µs besides its work. `BenchmarkHandler` measured 2.6 to 3.0 µs, and 2.2 to 2.4 µs after changes to the
  VM and one call for a stream of words. With the guess, the wide job of `corvane.json` stayed in one part at scale 3, where its median route wait was 7 s
  against 30 to 90 ms for other classes. The estimate is now 2.4 µs.
- Reordering the handler's tests to avoid string comparisons changed nothing measurable (2.74 to 2.59 µs for a stream, 2.79 to 2.98 µs for a sweep).
- The client left submissions out of its latency estimate, so a burst of them was hedged to every node.

## First runs

One 32-core machine that was busy with other work (load average 15 to 59), 3 journal nodes, 3 workers and 2 data lanes, one run each.
All six checks passed in each. The first four rows are of commit 858ab09, the first on which a cluster ran a workload; the rest are of the following quarter of an hour.

| Workload | Messages/s | Route p99 | Longest stall | System cores | Generator cores, memory | Replay speedup | Checking |
|---|---|---|---|---|---|---|---|
| small | 9,348 | 21 ms | 40 ms | 5.5 | 0.6, 40 MB | 12.0 | |
| small, node faults | 9,361 | 22 ms | 124 ms | 4.8 | 1.9, 55 MB | 9.2 | 2.5 s |
| corvane, 20 s | 294,098 | 2,296 ms | 2,342 ms | 10.7 | 1.3, 129 MB | 1.0 | 27 s |
| stream, 20 s | 310,521 | 17 ms | 73 ms | 12.9 | 2.8, 121 MB | 3.3 | 6 s |
| corvane, 40 s, node faults | 298,844 | 137 ms | 295 ms | 13.9 | 3.5, 154 MB | 1.4 | 47 s |
| stream, 30 s, node faults | 310,260 | 22 ms | 94 ms | 11.5 | 5.1, 135 MB | 3.6 | 9 s |
| stream, scale 4, 12 s | 1,204,344 | 299 ms | 695 ms | 21.5 | 3.3, 405 MB | 0.6 | 24 s |

Drawing a result takes 100 ns (`BenchmarkResults`), so the generator's cores go mostly to its agents, TLS and, with node faults, the
proxies. Most of the checking time is the full replay.

## The checks at ten times the load

No check finished in the last runs at ten times the load. Four cores cannot carry its messages, so [this workload](experiments/thin-corvane.json) keeps `corvane`'s jobs, devices, windows and outage, with a hundredth of the results and two to four processes in a small job.
Each row is one run of 20 s with `--outside-faults`, and passed all six checks. The last had one journal node and two workers; with three of each, the cluster itself broke down.

| Scale | Jobs | Windows | Replay, s | The grid's log | Every job's inputs | The sample |
|---|---|---|---|---|---|---|
| 5, before | 26,731 | 323,803 | 5.5 | 15.6 | 3.0 | 0.2 |
| 5 | 28,529 | 327,901 | 6.5 | 0.5 | 3.9 | 0.3 |
| 10 | 52,531 | 768,723 | 25.0 | 2.3 | 7.1 | 0.5 |

- [The fourth check grew as a square](bugs/the-containment-check-grew-as-a-square.md). A lapse also scanned the gaps of every device, and now reads only its own.
- If the sites were as many as the live workers, the generator replayed the whole grid alone. Now one site fewer does.
- The checks waited two minutes for the last epoch to be verified. They now wait as long as that backlog shrinks.

The last row passed in a rehearsal with two sites too, in about the same times. Its replay takes four times that of half the scale, for 2.3 times the windows, which was not traced; in 5 s of it, the grid's single thread was under a fifth busy.
What grows with messages was only read: the sample has a fixed budget, a replay bounds what it reads ahead, and the other queries are one or two for each job. Queries whose blocks have left the cache were not timed at this scale.
