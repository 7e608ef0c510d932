# The evidence file

## Problem

A reviewer with no account should be able to check one job's result, learn nothing about other researchers, and notice any
changed byte. Files must stay readable for years, and a job's tape can be larger than memory.

## What to sign

| Option | Verdict |
|---|---|
| The epoch hashes, with a path from each of the job's digests to them | Not built. An epoch hash covers a flat list of every active cell's digest, so the path would be that list: it shows who ran when, and grows with the grid instead of the job. |
| Only the head of the job's hash chain | Not built. The chain covers records, and a record holds a 64-bit fingerprint of an input, not the input. The source, the owner and unread inputs would be unsigned, so some changed bytes would pass. |
| Every byte of the file, digests included | Chosen. It also lets the verifier refuse a file before any parser or decompressor sees it. |

The cost is that the signature is made at export, not during the run: it says "the journal holds this now". It does not
protect against an operator who rewrites the journal, and the docs say so.

A signature alone would make the replay a formality, so the tests sign false files: another result, another program hash,
and an altered client message. Each must still fail. `replay.Job` compared only digests, which would have let a wrong
result in the manifest through; it now hands out matched blocks, and the result is taken from those.

## Container

A stream of protobuf frames in the order that `replay.Job` asks for them was the first plan. It would have frozen that
function's range of 2,048 epochs into the format. ZIP gives each part its own stream to read at any pace, and lets a person
read the source with `unzip`. Info-ZIP's `unzip -t` accepts the trailer after the archive.

Runs are cut at 1 MiB wherever that falls, but a replay must get a marker together with its decisions. So the reader
holds back the last input until it has seen the next.

## A leak in the tapes

A cell's tape has only its own inputs, but results are numbered per agent and lane, and crossings per sender and lane. The
gaps between numbers count other jobs' traffic. Cells never read those numbers, so the export zeroes them; the tests show
that the hash is the same.

## Measured

One run each, on a busy 32-core machine, against a local cluster.

| Job | Evidence | Verify | Parquet | JSON Lines |
|---|---|---|---|---|
| VQE example, 248 epochs | 15,364 bytes | 11 ms | 41 rows | |
| 2,000,000 random words emitted in 202 epochs | 10,583 bytes, in 0.03 s | 38 ms | 16 MB, in 0.65 s | 253 MB, in 3.7 s |

## Wrong guess

Parquet times were nanoseconds at first, as epochs are. The Go round trip passed, but pyarrow without pandas refuses to
turn such a value into a `datetime`. They are microseconds now.
