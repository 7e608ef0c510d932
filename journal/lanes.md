# What goes into a lane, and who decides

## The starting point

The starting design ruled out any barrier. Calvin waits for every node in every epoch: if each of 400 is late 0.1% of the time, a
third of epochs stall. Early trials on cloud machines (round trip 2 ms, 250 MB/s a link) measured 25 to 95 µs of CPU for a small
frame, and one core saturated at 37,000 frames/s, where all-to-all every 5 ms would need 80,000 from each node. So there is a
control lane with seals, and data lanes with markers. We kept that. Four things changed, all for simplicity and before any
measurement, so there are no losing numbers here.

## Duplicates are dropped by the leader, not at apply

Dropping them at apply means that every reader needs the table of streams as of the point where it starts: the feed, the index,
replay, the archive, an exported job. And since both copies send every crossing, half of the crossing bytes in the log would be
duplicates. A leader that has applied everything before its term knows the whole table, and its own proposals commit in order or
its term ends. So it can judge at admission, and the log holds each input once. The price is that proposals are never forwarded,
and that a new leader waits for one commit before it takes offers.

## Checkpoints and hashes are entries

The plan was a blob store beside the log, with its own majority, repair, transfer and garbage collection, and another store for
hashes. Writing down what the blob store needed gave a list of what Raft already does. As chunks in the lane, a checkpoint costs the
same three copies on disk, shares the group commit in place of competing with it, and is paced by the uploader. The cost is that a
restore reads scattered entries, and that chunks take lane bandwidth: `corvane` writes about 26 MB/s, of which inputs are 15.

## Crossings are numbered by destination lane

Numbering by destination cell makes a service keep a counter for every job that ever called it, and a lane keep one for every pair.
By lane, a cell keeps one counter for each lane, and order between two cells still holds.

Forgetting a stream is harder than it looks: a copy that restarts from a checkpoint, or wakes from a long pause, sends old crossings
again, and an unknown stream's number 1 looks new. A timeout is wrong when every worker has been down for longer than it. So seals
carry a *settled* epoch, through which every crossing is known to be stamped. Anything older is a duplicate without a lookup, and
each crossing names the epoch of the one before it, so a forgotten stream can be taken up safely. The same number gave the
checkpoint's outbox for free: it is the crossings after the marker's settled epoch, which both copies compute alike, so it needs no
acknowledgements and can be compared.

One stamp for each batch became one for each crossing, since two copies batch differently and a stamp must mean the same for both.
A cell joins all that one input sends to one destination, which does the batching deterministically.

## A marker needs two grids

With the first grid host's word, one replica with bad memory could put wrong decisions into a lane. Two of three cost the second
fastest host's delay, and only for markers. We missed that one broken link can silence two hosts at once, for the lane leader that
is cut off from the control leader: its own host gets no seals, and the control leader's cannot reach it. The audit found that
stall ([independent-check.md](independent-check.md)), and such a leader now hands its lane over.

## Placement

The first rule moved any shard that would narrow the gap between two workers by a fifth, two at a time, and gave up on a worker after
1 s. A profile of `corvane` ×3 on an overloaded machine showed a journal node spending 19% of its time reading old entries for
restores. Load is measured in wall time, so starvation looked like imbalance, and each move added load. Now a busy shard moves only
after 5 s of imbalance and one at a time, a worker gets 2 s, and one that comes back keeps its copies.
