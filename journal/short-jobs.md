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

After seven minutes the lane also refused every new job's first message, at its bound of 524,288. That is now twice as high, so a lane takes about 1,600 new sessions a second for good. More need more lanes.
Forgetting an ended job's sessions sooner would be cheaper, but gateways would then have to search the journal for more of the retries.

## The beat

A calm lane's beat is now 0.25 ms, and not 1. It still grows with the time for which commits queue, so a loaded lane's is much as it was. Distance lengthens it until 80 entries are on their way.

Leaders and producers also save up to three turns in a lull. An idle Go process sleeps a whole millisecond for any timer, so an input that came just after another used to wait that long at each step. The most that may be sent in a second is the same.
