# Pipes

## Problem

With 560 short jobs starting each second and most inputs from clients (`short-jobs --scale 0.25`), the API took about 3.5 of the journal nodes' 9.0 processor seconds in a profile.
`Send` and `Submit` themselves took 0.3. HTTP/2 took 1.4, in goroutines that pass each frame along, and most of the rest went on headers, contexts and Connect.
In Python, httpx and h11 took half of a round trip on one machine.

## Design

A pipe is one HTTP/1.1 request that reads and writes at once. It carries the messages of `ChangeJobs`, whose calls may now be sends too. Each call is still checked and limited as if it had come alone.

A pipe is only a fast path. A client opens one after 16 calls, uses it once an empty request has been answered, and makes a call alone if its pipe breaks. So retries, hedging and proxies need no new rule.
A node ends a pipe whenever it would refuse a new request. The first version missed that for a node whose lineage has ended, which reading found.

| Option | Verdict |
|---|---|
| A two-way stream of Connect | Not built. It needs HTTP/2, which was the largest cost, and which Python's client lacks. |
| Taking the connection over | Not built. It would save one goroutine in the client, and escape the node's accounts of connections and unread answers. |
| Replies in the same pipe | Not built. A slow callback would then hold up acknowledgements. A client's first 16 sessions listen on a plain connection each instead. |
| One offer for all of a gateway's requests | Still [not built](client-speed.md#at-the-gateway): one caller's gap would hold up the others. |

With pipes, the same profile gave the API about 2.2 of 7.9 seconds. A pipe then got idle goroutines for its calls, since new ones seemed to spend more on their stacks than on the call. That was not timed by itself.

## Numbers

These compare a build with only [the cursor](replies.md) and pipes against the same build without them, in turn on an idle machine of 32 cores. The benchmarks had five replicas, and ran for 7 and 10 s.

| | Before | After |
|---|---|---|
| `short-jobs`: journal nodes' cores | 13.1, 13.3, 11.8 | 12.0, 12.1, 11.9 |
| Its generator's cores | 4.1, 4.1, 3.7 | 3.1, 3.1, 3.0 |
| Its route's median, ms | 8.2, 7.5, 13.1 | 6.2, 6.0, 6.5 |
| Its route's p99 | 29, 41, 73 | 47, 40, 42 |
| `corvane --node-faults`: journal nodes' cores | 9.4, 9.0, 9.0 | 8.9, 8.9, 8.7 |
| Its worst p99 | 260, 44, 58 | 86, 48, 44 |
| Its longest route | 411, 124, 119 | 138, 119, 113 |
| One Go caller's round trip, median, ms | 2.0, 1.8, 2.1 | 1.6, 2.0, 1.8 |
| Go's `Send` with 256 callers, thousands a second | 53, 57, 53 | 58, 62, 58 |
| Go's `Post`, with replies | 313, 309, 313 | 337, 314, 339 |

The host was short of cores during the third round before. The first `short-jobs` run after failed the check of containment with one violation, whose text was not kept.
On four saturated cores, that check had failed for agents' lapses of about 60 ms.

On four cores of a busy machine, Python's `ask` went from a median of 3.1, 3.2 and 3.3 ms to 1.7, 1.8 and 1.8, though the later cluster also had a shorter route.
The client's own processor time for each fell from 1.5 ms to 0.55. Messages of 1 MB took about 60 ms either way, and `send_all` was no faster.

The gain in cores is modest. The frames between nodes did not fall, and stay at 200,000 a second in `short-jobs`. Each request is still one offer to each lane.

## Second reading

[A revoked token could write through a pipe](bugs/a-revoked-token-wrote-through-a-pipe.md). A client that used only its pipe also saw no more headers, and so learnt of no new node. A pipe now ends when the topology or the word of growth changes.

Go and Python clients got every reply behind two HTTP/1.1 proxies, of which one buffered whole requests. There, Python's try at a pipe delays one call by a second, so the pause between tries now doubles from a minute.

On four shared cores, `short-jobs` passed every check at scales 0.1 and 0.25. At 0.4 it failed the check of containment with 14 violations. The five that it printed were agents' lapses of 51 to 60 ms, which the check takes for faults without a cause.
