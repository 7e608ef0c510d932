# Speed of clients' messages

The aim was twice the first release's rates, with the cluster and its callers on the same eight cores. **It is not met.** The Go client's waiting calls
gained 1.5 to 2.6 times. Plain HTTP is no faster than the release. [The last section](#messages-from-clients) has the table.

Except in [one section](#sending-ahead-wasted-half-of-a-flood), runs were on a machine whose other 24 cores were busy: a message cost 200 to 400 µs of processor time, against 143 when it was [idle](client-messages.md#plain-http-did-not-get-faster).
One build's rate moved by a factor of two within half an hour, so only runs side by side say anything, and none shows less than about 15%.

## Two different limits

**`Send` waits.** With 256 callers a quarter of the cores were idle, and the rate was the callers over the time of a commit. With 2,048 callers the same build carried 230,000 a second, not 60,000.

**Plain HTTP computes,** in no one place. The caller's own `net/http` takes a third of all the time, much of it collecting: `GOGC=800` in the caller alone gave 17 to 52% more.
A gateway that took all the calls spent, with about 6 KB allocated for each:

| Share of the node | One message a call | A hundred |
|---|---|---|
| `net/http`, TLS and their system calls | 41% | 10% |
| Decoding JSON | 10% | 51% |
| The rest of Connect | 9% | 4% |
| Token, limits, metrics and routing | 9% | 2% |
| `Send` itself, with the offer | 7% | 6% |
| The journal and Go's scheduler | 24% | 27% |

If all our own layers, Connect and JSON cost nothing, the node would save 35%, and the caller nothing. So no tuning of them doubles the rate.

## Callers who come back together

When a request was answered, the first of its callers to send again started a request alone. The others slept out a gap, and took a later commit.
A gap of 100 µs lasts a millisecond, since an idle Go process waits in whole milliseconds.

| Option, with 256 callers | Thousands a second | Beside, unchanged |
|---|---|---|
| Yield the processor in place of sleeping | 53, 56 | 59 |
| Eight requests with no gap, not two | 42 | 59 |
| Lanes' entries 250 µs apart, not 1 ms | 35 | 52, 55 |
| Wait up to 1 ms for the callers just answered, and leave when the last is back | 33, 37, 37 | 23, 20, 32 |
| The same, and also for those whose answers are still due (chosen) | 33, 42, 35 | 23, 20, 32 |

The first three send sooner or more often, and we expected that to help. What helps is fewer requests. The last two cannot be told apart on real processes, but in virtual time
only the last ever joins a burst that has been split. With 16 callers it gave 4,600 for 3,200, and with 2,048 nothing. Both send two requests at once over HTTP/1.1, not one.

Callers who rest pay for it: 64 that paused 20 ms on average had a median of 5.6 ms, not 4.7. With 256 that paused 10 ms it was 6.2, not 8.6. A lone caller never waits.

## At the gateway

| Option, for plain HTTP with 256 and 900 callers | Thousands a second | Beside, without it | |
|---|---|---|---|
| Requests leave for the leader together, up to 1 ms apart | 21.6, 21.5 (256 only) | 17.3, 18.2 | Kept |
| Four threads for a local journal node, not two | 24.7, 30.8 | 22.8, 27.7 | Kept |
| The same, with all calls at one node | 13.8 (256 only) | 9.9 | |
| [API sockets that do not tell Go's scheduler of each call](experiments/direct-api-sockets.patch), as the mesh's do not | 24.7, 30.8 | 28.0, 36.8 | Lost |

Requests that leave together share a packet and a wake-up, and stay separate offers. One offer for all would save about 4% more by the profile, and let one caller's gap or
future epoch hold up the others. It was not built. Nor was a JSON decoder of our own for `Send`, which would be a second reading of the API's format, and help only batches much.

Those runs came before a lane's entries were spaced by its load. Afterwards, one caller program took turns at three builds:

| Cores | First release | Without the two kept changes | With them |
|---|---|---|---|
| Eight | 12.4, 12.9, 12.5 | 11.7, 11.3, 11.7 | 11.8, 11.9, 10.9 |
| Four, where a node still has two threads | 8.0, 11.0 | 10.4, 10.9 | 13.4, 13.2 |

So on eight cores the gain did not repeat. There the caller spent about 145 µs on a call to either new build, and 120 on one to the release, and we do not know why.
The changes stay for the four-core runs and the earlier ones. They should be timed again on an idle machine.

With both kept changes, `corvane --scale 0.25` on eight cores had a route p99 of 53 and 33 ms, and without them 44 and 47, at the same processor time.

Python is no faster or slower. One caller's `ask` made 245 to 332 round trips a second, and 234 to 392 with the release. `send_all` and `receive` made 50,000 to 54,000, and 49,000 to 58,000.

## Every way, on the busy machine

Thousands a second, over three runs of each build in turn, with 256 callers unless a row says otherwise. This was before the change below.

| Way | First release | Then |
|---|---|---|
| HTTP/1.1 and JSON, one message a call | 14.1 to 15.0 | 12.1 to 14.6 |
| The same: 8 callers; 900; 64 with messages of 4 KB | 1.1 to 2.1; 18 to 20; 4.7 to 5.0 | 1.5 to 2.6; 15 to 21; 4.0 to 5.4 |
| The same, with the reply in the call | | 11.8 to 12.9 |
| HTTP/2, one message a call | 12.0 to 13.4 | 11.1 to 12.3 |
| HTTP/1.1, 32 callers with 100 messages a call | 173 to 187 | 163 to 201 |
| Go's `Send`; with 8 callers | 26 to 30; 1.0 to 1.9 | 40 to 53; 2.4 to 2.8 |
| Go's `Send`, and then the reply | 20 to 23 | 37 to 49 |
| Go's `Post`, with 4,096 replies due; with 1,024 due, and messages of 4 KB | 94 to 105; 12.6 to 13.5 | 121 to 156; 9.4 to 11.1 |

## Sending ahead wasted half of a flood

On the busy machine, plain HTTP seemed a tenth slower than the release, posts of 4 KB a quarter, and a flood of small posts that want no reply two fifths.
On an idle one the first was not so, the second was about 15%, and the flood about a third.

We suspected the gateway's pace, the bookkeeping of replies and the lane's beat. It was none of them: an operator, who has no limits, saved 650,000 to 690,000 a second
where a researcher saved 280,000 to 310,000. Counting the client's answers showed why. Once one request was refused or overtaken, all behind it went again, and were charged again:
about 600 requests succeeded where 300 would do. With 4 KB messages a quarter of all requests were overtaken, with no refusal at all.

So a session now stops sending ahead for two seconds after a setback. One or two runs each, with priority on the busy machine, in thousands a second:

| A setback is | 600,000 small posts | 1.5 million | Posts of 4 KB, and requests overtaken |
|---|---|---|---|
| Nothing, as before | 311 | 334 | |
| A refusal | 372; later 442, 429 | 548 | 18.2, 16.8; 310, 330 |
| That, or more than 512 KB to send again (chosen) | 548, 500 | | 19.8, 17.9; 24, 22 |

A small gap, such as a failover leaves in a light stream, is no setback, since that stream would pay a round trip for each message. Raising the limit would have hidden the waste.
A refused client still moves on to the next node and its allowance, as the release's did.

## Messages from clients

```sh
taskset -c 0-7 reprise up --detach
taskset -c 0-7 go run ./client/bench --jobs 16 --duration 1200ms     # and --callers, --padding or --nodes
```

The aim is twice the first release's rates, and is missed. These are thousands of messages a second from 256 callers, in three checked runs of each build on an idle machine.

| Way | First release | Second release |
|---|---|---|
| HTTP/1.1 and JSON, one message a call | 25, 24, 31 | 24, 32, 31 |
| Go's `Send` | 50, 42, 50 | 85, 92, 85 |
| Go's `Post`, with 4,096 replies due | 185, 187, 207 | 195, 264, 224 |
| The same, with 1,024 due, and messages of 4 KB | 21, 20, 24 | 18, 22, 27 |

For a high rate, put many messages in a call, or use `Post`.
