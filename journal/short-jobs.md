# Short jobs that clients feed

## Problem

[`many-clients`](../workloads/other/many-clients.json) starts 1,200 jobs a second, and clients send 41,000 of its 46,000 inputs a second, which make 302,000 messages. Its routes should take under 50 ms while nodes fail.

We timed every actor's turns on 32 virtual cores, with five replicas. The data lane's leader was busy for 85% of the time, a grid for 25 to 31%, and the control lane's leader for 16%.
The host took about four processors away, which stretches all three. The leader also collected twice a second, and the others once. The catalog and the indexes were 3% of its profile, so our guess that they mattered was wrong.

## The leader paid for each reply

A busy cell sends many replies in one run. Here nearly each is alone, so it was a message in each copy's vouch, and another in the answer to each copy. The gate then followed five pointers to count one vote.
Decoding, counting and answering took about a sixth of the leader's processor time.

| Option | Verdict |
|---|---|
| Pack the runs' heads and the answers into bytes, and keep a stream's votes within it | Chosen. Bodies stay apart, so a worker copies no large one, and one that waits holds no other in memory. |
| Generated decoders for all messages | Not built. They would allocate as much, and need another tool. |
| A second lane | It halves that leader's work, but [costs other loads cores](one-feed.md#measured). |

Each input also makes a digest, since it is its cell's only one in the epoch. Those are now unpacked into memory that is used again. A ledger reads only the agents out of decisions, where it decoded them whole.

## Sessions outlive their jobs

A lane remembers each session of each job for ten minutes, to drop retries. At this load that grows to 720,000, which no run of a minute shows. We found it by reading.
`BenchmarkPauses` times what every replica does between two entries, with 500,000:

| Pause | Before | After |
|---|---|---|
| A sweep, every 5 s | 53 ms | 0.02 ms |
| Saving the ledger, at each checkpoint | 821 ms | 0.08 ms |
| A new leader's copy | 23 ms | 0.05 ms |

Sessions now lie in pages by job. Copies share a page until one writes to it, a sweep skips those without an idle session, and the lane's reader encodes the ledger. A copy that reads old entries waits for that.

After seven minutes the lane also refused every new job's first message, at its bound of 524,288. That is now twice as high, so a lane takes about 1,600 new sessions a second for good. A crowded lane now [forgets ended jobs' sessions sooner](late-retries.md#short-jobs).

## The beat

A calm lane's beat is now 0.25 ms, and not 1. It still grows with the time for which commits queue, so a loaded lane's is much as it was. Distance lengthens it until 80 entries are on their way.

Leaders and producers also save up to three turns in a lull. An idle Go process sleeps a whole millisecond for any timer, so an input that came just after another used to wait that long at each step. The most that may be sent in a second is the same.

| On 32 idle cores, with five replicas | 1 ms, and no saved turns | Now |
|---|---|---|
| `bench-loops --jobs 90`, two runs: p99, ms | 5.05, 5.20 | 4.71, 4.81 |
| Its cores | 6.4, 6.4 | 6.7, 6.9 |
| `corvane` for 10 s, one unchecked run: median and p99, ms | 9.7, 20.1 | 8.9, 17.7 |
| Its cores, and packets a second | 13.9, 29,000 | 14.2, 33,000 |

So both still miss their targets, of 4 and 10 ms. With `--scale 0.1 --round-trip 40ms`, the median route takes 2.13 round trips, and a linked one 4.24, where they took 2.2 and 4.45.
On three lanes the linked median is 4.28, and the p99 of devices' routes 5.5. We did not time the routes across lanes by themselves.

## Measured

One run each on those cores, with other changes too, so the gains of the packing and of the digests by themselves are unknown.
Two runs of `many-clients` before the packing had p99s of 800 and 364 ms, but the host was then short of processors.

| Workload | Route p99, ms: unlinked | Linked | Cores | In journal nodes | Checks |
|---|---|---|---|---|---|
| `many-clients --node-faults`, 30 s | 40 | 61 | 16.5 | 9.3 | Passed |
| Without faults, 11 s | 24 | 41 | 16.7 | 9.3 | Not run |
| The same, if journal nodes get a worker's room for garbage | 21 | 35 | 16.5 | 9.1 | Not run |
| `short-jobs`, 8 s | 22 | | 13.4 | 9.4 | Passed |
| `stream --scale 4`, 10 s | 80 | | 22.2 | 9.1 | Not run |

The linked route misses 50 ms. Its worst seconds were a slow worker's, and those after a killed node came back; the kills themselves had 40 and 48 ms.
The room for garbage took 2 GB more, and was not kept. The leader is now busy for 55% of the time, so one lane would carry less than twice this load.

At `stream --scale 4`, workers take 13 cores and the generator 3, so `--scale 6` would need about 37. The five logs share one disk, and their writers are busy for 79 to 88% of the time.
The lane's leader is busy for 57%, so more lanes would lift neither limit.

## Second reading

- **One wrong answer,** fixed: [a fault spread through an agent's delay](bugs/a-fault-spread-through-an-agents-delay.md).
- **The queue's lazy order holds.** Its tests looked at a line after every change, so changes never piled up. A new one compares each kind of answer with a freshly loaded queue's, and failed for each of three calls of `settle` that we removed.
- **Read, and found sound:** shared pages, reused digests, and malformed vouches. A ledger with the most sessions would take about 40 MB, and a message between journal nodes may have 320 MiB.
- **Distance.** `small` passes all checks with a round trip of 40 ms. With 150 ms, which is longer than its windows, it fails those of containment and devices, as it did before these changes.
- **The changed tests stand.** A one-way cut that begins with an offer always tests the way around, and still fails if none is made. The beat's table gained cases, and the gap's test still demands the old gap once the saved turns are spent.
