# Telemetry is a cache, and queries walk the digests

## Problem

Telemetry must never slow execution, yet a query must never show a gap or a wrong record. The base load is 2M records a
second, and the design load ten times that. A store that may drop cannot also be the authority on what exists.

## Decision

The journal already holds a digest of every block, for replay. That list is the authority. A query walks it, takes each
block from the cache or from replay, and checks the digest. So the cache needs no gap markers, no checksums over its data,
no fsync and no recovery, and a wiped, stale or corrupt cache is the same case as a slow one. The first design had the
store mark its own gaps; a wiped disk loses the marks too.

The digest is part of the cache's key. An outvoted copy leaves other records under the same cell and epoch, and they
would otherwise hide the right ones.

## Does compression pay?

Early trials measured SHA-256 at 18 ns for a 32-byte record, and columns plus S2 at 13 ns and 8 bytes a record. We
expected about that fourfold gain. But records are now packed by hand, and most of their bytes are fingerprints and
emitted 64-bit values. We took the 61,500 real blocks (150 MB; median 1,481 B, p99 22.6 KB, largest 131 KB) that
`corvane.json` at a quarter scale left on the workers. CPU time, two passes, on a busy machine:

| Option | Size | CPU |
|---|---|---|
| **As they are** | 1.00 | the write alone: 0.47 and 3.39 ns/B |
| S2, each block | 0.91 | 1.09 and 1.28 ns/B more |
| S2, each 1 MiB page | 0.87 | 1.20 and 1.75 ns/B more, and a whole page decoded to read one block |

Saving 9% to 13% of the disk is not worth that CPU on both copies of every cell, so blocks are stored as they are.

## Two actors

With one actor that both writes and answers, a stalled disk makes even the newest blocks unreadable, and every follower
falls back to replay just when a node is in trouble. So one actor packs blocks into 1 MiB pages and answers for those in
memory, and another owns the files. When 32 MiB are waiting, the *oldest* page is dropped: followers want the newest.
After 500 ms without progress, readers are told that the disk's blocks are missing, so their requests do not pile up.

## Index memory

An entry in memory for each block, at 15,000 blocks a second, would be 54M entries an hour. Instead each page on disk
starts with its own directory, and memory holds only the page's place and range of epochs: about 4,000 small structs
for the default 4 GiB, whatever the number of blocks. A lookup reads the directories of the pages that overlap its epochs.

## Refilling

Deriving one block costs a replay from the last checkpoint, so deriving each miss separately is quadratic in a long gap.
A query keeps one replay for each shard running a few blocks ahead, until it has gone 2,000 epochs unused or its reader
has stalled for 5 s. For the whole grid it is one for each shard and not each cell, or every cell would load the same checkpoint.

Single runs on that data, over TLS, on a busy machine:

| Query | Time |
|---|---|
| Busiest job, 1,972 blocks, 37 MB, all but 3 cached | 0.99 s |
| The same, all derived | 1.75 s |
| Whole grid, 64,232 blocks, 156 MB, 70% cached | 7.7 s |
| The same, all derived | 4.0 s |

Deriving everything beat the partly filled cache, which we did not expect. We blamed the fetches, which go to one shard
at a time after a window's first, and built fetching ahead. It gave 5.3 and 6.1 s against 6.0 and 6.2 s, so we took it
out again. The likelier cause is that the cluster had been restarted, which loses each cache's last page: every shard
then misses its last few blocks, and their replays start one after another. A query that stops short of those pages took
1.4 and 1.3 s with 70% cached, against 2.1 s twice with nothing cached.
Derived blocks are not written back to the cache, so a second query pays again.

Decoding every record only for the server to encode it again is avoided too. A block is already protobuf, so for binary
clients its records are passed on as unknown fields, and the kind filter reads one tag for each.
