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

The grid forgets ended jobs. The catalog runs a second grid behind the control lane and stores what changes in bbolt.
That doubles the grid's CPU and memory on control replicas. Taking the outcomes from the live grid would be cheaper, but
the catalog needs the replay path anyway to be rebuilt, and this way a slow disk cannot hold up the live grid. Its test
asks the grid and the catalog the same 390 questions. bbolt reports a damaged page by panicking, and does not checksum
values; the catalog adds checksums, and treats either as a reason to start again.
