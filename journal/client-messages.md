# Messages from clients

## One call, one reply

A plain HTTP caller needed a stream for replies. Returning "the session's next reply" would be wrong: a late or second reply to an earlier message, or the
twin's copy of one, would pass for the answer, and programs need not repeat tags. So such a message gets an address of its own, made from its session, job, part
and number. Relays route by its high bits, so a gateway listens once for a session and not once for each call. The address is the same in a retry,
which therefore finds the reply in the job's log. The lane says when an offer was a repeat, so that only retries search the past.

A session for each call would have needed no new address, but lanes remember sessions: 18 million after ten minutes at 30,000 calls a second.

## Sending ahead

The Go client kept one request in flight for each part, so a busy job's message waited out the one before. Now it never waits for an answer.
Requests start 50 µs apart for each one under way, and a gateway holds one for up to 10 ms if it has overtaken another. A busy client's requests now share [a pipe](pipes.md), and are still hedged one by one.

All the difficulty was in recovering from a gap:

| After a gap | Result |
|---|---|
| Retry, as after any passing error | 439 messages a second. Retries scatter over the nodes, and each new request lands behind a gap. |
| Each request waits for those before it | Fine on one machine. At ten times Corvane's load on 15 lanes, clients' p99 was 0.9 to 1.3 s in bursts. We believe that dozens of requests went again a round trip apart, but could not reproduce it on one machine. |
| Everything under way goes again at once (chosen) | One round trip. Each message keeps its first `after_epoch`, which [late retries](late-retries.md) rely on. |

A slow look-up of one new job also held its whole request. The messages to known jobs now go ahead after 2 ms.

## Plain HTTP did not get faster

The aim was twice the rate of one message for each call, on eight cores that the caller shares. It is bound by the processor. Of 143 µs for a message, the
caller's own `net/http` takes 46 and the workers 10. Of the journal nodes' 87, about 22 are `net/http` and TLS, 8 Connect, 7 decoding JSON, 10 the gateway, and
most of the rest is commits. On a loaded machine, a server that does nothing but answer cost, with its caller, 132 and 162 µs beside our 255 and 304: half, with no cluster at all.
By those shares, going around Connect would save a tenth, so we did not build it. Another HTTP server was not tried. Batches are the remedy: a hundred messages a call carry twelve times as many.
A [second attempt](client-speed.md) did no better.
