# Indexing the lanes, and reading them from anywhere

## Problem

One job must replay in a time that follows its own inputs, out of lanes that take up to a million inputs a second. The
index must cost little for each input, keep memory flat for years, and never make a lagging or damaged replica give a
wrong answer.

## The shape of the index

We considered a key-value store with a key for each input or entry, and a second copy of the inputs sorted by cell. We
built neither: the first puts a tree insert on every input, and the second doubles the journal's disk traffic. The index
is instead a list of entry numbers for each cell, as varint steps, built in memory for one segment and written once.

| Measured | Result |
|---|---|
| 1M inputs scattered over 10,000 cells, on a busy machine | 151 and 178 ns, and 1.5 B, for each input |
| `corvane.json` at a quarter scale, 20 s | 3.3 MB of index for 222 MB of inputs |
| Replay of a median job of that run, 1,945 epochs | 11 ms |

Digests are copied into each cell's section, since logs need them without the inputs. Markers are kept in the index too;
otherwise every tape would read one entry for each epoch, with all the lane's decisions in it.

The first plan kept each closed segment's summary in memory. At a terabyte a day that is some 8,000 segments a day, which
is not flat. Summaries are now 512-byte rows in a file, searched in place. Each names up to 16 ranges of job ids, so a
search for the late rejections of an old job opens almost no segment. It still reads one row for each.

Upload tracking is the lane's own ledger, fed only seals and bookkeeping, so the two cannot disagree on which checkpoint
is complete. A profile showed that this ledger still collected a stream for every upload, and that saving them took 60% of
the benchmark's CPU. They are now dropped when a segment closes.

## One kind of repair

Nothing is synced. Any failed checksum cuts the table back to that segment, and indexing starts again from there while
the replica says that it is behind. That covers torn writes, flipped bits and deleted files with one path. At a start the
last segment's final seal is compared with the log, because after an accepted loss a sound index can describe a log that
no longer exists. The catalog makes the same check.

## Failing over in the middle of an answer

Segments are cut by a rule that reads only the lane, and every answer is a byte stream that is the same on all replicas.
A reader remembers the last whole epoch and the bytes since, and asks the next replica to skip those. Resuming only at
epoch ends was simpler, but an epoch has no bound on its size while the control lane elects a leader. The reader also
sends the list of divergences, since two replicas that knew different lists would strip different bodies.

A replica answers only for epochs that it holds whole. It waits 1.2 s for more if its last seal is recent, as an idle
cluster seals every 500 ms, and 50 ms if it is plainly catching up.

The service has gzip turned off, which Connect would otherwise negotiate. One lane reads at 319 MB/s over TLS with 8 KB
inputs, and a real run's lanes at 175 to 270 MB/s after stripping. Our first benchmark said 90 MB/s; its segments were
28 KB each, so it measured opening them.

## The catalog

The grid forgets ended jobs. The catalog stores what changes. At first it ran a second grid behind the control lane, so
that a slow disk could not hold up the live one. That doubled the grid's CPU and memory on control replicas, and woke for every 20 ms of the lane. In one
profile it was even reading the lane from another node, having once found its own replica behind. Now the live grid appends its changes to a bounded list, which the catalog
takes once a second or when it is asked. The second grid runs only across a gap: after a start, or if the list overflowed. Its test
asks the grid and the catalog the same 390 questions.

It was first kept in bbolt, with a checksum on each value. One flipped bit in a *key* then made job 31 come back as job 30.

| Option | Why not, or why |
|---|---|
| bbolt, with the key under the checksum and each value naming its neighbour | Branch pages and the free list stay unchecked. A wrong page number can reach an old copy of a leaf, whose values are sound but stale, or make a cycle, and Go cannot recover from a stack overflow. Not built. |
| Pebble, which checks every block | As we know it, it ends the process when it cannot write its manifest, and a journal node must outlive a full disk. Not built. |
| **Sorted runs under a chain of checksums** | About 400 lines. No byte is parsed before it is checked, and it runs on the disk interface, so tests and the simulator can damage it. |

The test flips a bit in every byte of a small table, and demands an error each time. The old file is deleted, not converted: nothing can show that it is whole.

The other derived files were tried the same way, and none gave a wrong answer: lane indexes, the log's indexes and ledgers have checksums, and a telemetry block is
checked against its journaled digest. The log's index was scanned again after every restart, and is now written back.

## What history costs a journal node

In 5 s of `corvane` on a crowded machine, one journal node used 3.1 s. The grid's host took 7.4% of that, the catalog 2.6% and the indexers 2.3%. Verification and the hash chain
were each 1% or less. So our guess that these were a large part was wrong: most of it is sockets and syncs ([wake-ups](wake-ups.md)). We cut what there was.

- Each lane's indexer woke 50 times a second. It now rests until the next whole second, unless a reader comes, who then waits for it to catch up.
- The keeper looked for new lanes ten times a second. It now looks once, and whenever it is asked about one that it lacks.
- Each 64 KiB chunk of a checkpoint was copied by the lane's ledger, by the index's and by the leader, only to read its header. That was 0.17 s in 5 s of three nodes, during an upload.

### An idle node

The aim was under 2% of a core. **It is missed.** These five clusters ran at once, and each figure is the range over three journal nodes in 10 s.

| Build | % of a core | Thread wake-ups a second |
|---|---|---|
| Before | 4.6–5.1 | 1,220–1,295 |
| With the changes above | 4.1–4.6 | 1,044–1,120 |
| And all nodes' timers on common beats of the wall clock | 3.5–3.9 | 885–935 |
| The same, with `GOMAXPROCS=1` | 3.1–3.7 | 690–813 |
| Common beats, and one seal a second in place of two | 2.6–2.9 | 642–699 |

An idle node takes 155 to 225 messages a second from its peers, and writes its log 12 times. Each seal is a marker, 32 reports and a digests entry in every data lane, and then
a hashes entry: 1% of a core for each seal a second. The other 1.9% is heartbeats and leases, whose periods are how failures are noticed. Go's monitor thread took 23% of the samples.

Common beats cut the separate bursts of activity from 65 a second to 38. They also make every node's lazy sends fall together under load, which we could not time, so they are only
[a patch](experiments/shared-beats.patch). Getting under 2% needs a cluster that stops sealing while it is idle, and another way to tell a stale replica.
