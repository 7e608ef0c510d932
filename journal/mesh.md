# The live runtime and its connections

## Problem

Early trials on cloud VMs (round trip 2 ms, 250 MB/s a link) measured 25 to 95 µs of CPU for each small frame, and one core
saturated at 37,000 frames/s. Lanes, feeds and reports send many small messages, so the transport has to batch by load,
without a timer. It must also never block an actor, and never let one stalled actor hold up another.

## Shape

One mutual-TLS connection joins each pair of nodes, and carries all ports. A sender only measures its message and queues a
pointer; the connection's goroutine takes the whole queue, encodes it into one buffer and writes that. We did not use
gRPC streams: actors already retry and renew, so they need datagrams, and a second layer of flow control would only add
ways to block. That choice was reasoned, not measured.

A frame names its type by a 32-bit hash of the protobuf name, so packages add messages without a central table. A
collision stops the program at its first send, and so fails every test. An unknown type is skipped.

## Measured

`go test ./internal/platform/actor/live -bench Stream -cpu 4`, loopback, on a shared 32-core EPYC; ns per message, three
alternating runs.

| Writer | 64 B | 4 KiB | 256 KiB |
|---|---|---|---|
| one TLS write for each frame | 6,800–8,200 | 7,700–10,400 | 303,000–429,000 |
| one TLS write for each batch | 550–600 | 7,300–8,300 | 399,000–432,000 |
| the same, and TLS records gathered into one system call (kept) | 570–630 | 8,400–8,800 | 385,000–450,000 |

Batching frames is worth 12 times on small messages: 1.7 million a second on one connection. A remote `Call` took 93 µs,
and a local one 2.5 µs.

**Wrong guess.** Go's TLS makes a system call for each 16 KiB record, and we expected gathering them to show on large
messages. On loopback it does not, nor with the collector quietened (CPU for 4 GB: 10.9–13.9 s with, 11.6–14.5 s without).
We kept it, since a send cost several times more in the early trials than it does here; that is still to be measured
between machines, and it should go if it shows nothing there.

## Backpressure

The usual answer to a slow receiver is to stop reading its connection. But one connection carries every port, so a
telemetry store on a stalled disk would then stop Raft. Dropping at once has the opposite fault: a short hiccup loses a
feed and forces a resubscription. So a connection waits up to 50 ms for a full mailbox (64 MiB), and from then on drops that
actor's messages without waiting, until the actor takes its mail. `TestStalledActorIsBoundedAndBlocksNoOther` holds both halves.

## Dead peers

After a partition heals, TCP can stay in its retransmission backoff for many seconds. So quiet links send heartbeats, three
seconds of silence closes a link, and a dial gives up after one second and starts afresh. What is queued when a dial fails
is dropped, since its senders have fresher retries.

When two journal nodes dial each other at once, both keep the connection of the lower id. At any other time the newer
connection wins, since it means that the peer has restarted.

## Known weakness

A 256 MB snapshot is one frame, and holds up that pair's other messages while it passes (the test that sends one takes 1.6 s).

## Heartbeats behind a large frame

A link's one writer also encoded its frames, so on a loaded machine a snapshot of 256 MiB outlasted the 3 s of silence that end a link. At first we shrank the test and let it retry,
which hid the fault. Another goroutine now sends heartbeats while a frame of over 1 MiB is encoded. Splitting frames would also let small messages pass, but nodes of the first release could not read them.
