# Two live copies, or one and a checkpoint

A cell is a function of its lane, so a dead worker loses nothing: another can restore the last checkpoint and run the rest again.
Running every cell twice all the time doubles the workers' load. We had assumed that it pays, and had not measured it. A [third copy](three-copies.md) came later.

## The experiment

[one-copy.patch](experiments/one-copy/one-copy.patch), against commit `99703f2`, changes five lines. Each shard gets one worker, and
one report verifies an epoch. Recovery needs no new code, since a new copy always starts from a checkpoint.

    git checkout 99703f2 && git apply one-copy.patch && go build ./cmd/reprise

[kill-worker](experiments/one-copy/kill-worker) takes either binary. It runs `corvane` at scale 0.25 (82,000 messages/s) for 36 s on
four workers, and kills the busiest 24 s after the last checkpoint. With checkpoints every 30 s, each taking up to 15 s to upload,
that is about the usual age of the newest complete one. We ran three pairs, alternately, on a 32-core machine at a load average of
46 to 72. All six checks passed in each run.

| | Two copies | One copy |
|---|---|---|
| Worker cores, in the 20 s before the kill | 2.56, 2.25, 2.79 | 1.32, 1.53, 1.83 |
| System cores, over the run | 6.5, 5.6, 7.0 | 4.1, 5.0, 6.0 |
| Peak memory, GB | 3.2, 3.1, 3.0 | 2.8, 2.8, 2.8 |
| Longest route wait, ms | 95, 154, 138 | 4,695, 4,247, 4,076 |
| Route p99 over the run, ms | 65, 87, 54 | 4,131, 3,666, 3,629 |

Waits before the kill were 30 to 110 ms on both sides, from the busy machine. With two copies the second of the kill looked like any
other. The next ones reached 70 to 140 ms, while the replacement copies caught up on the same cores.

With one copy, the lane takes about a second to give a worker up, and the rest is restoring and running 24 s of inputs again. That
grows with how busy the shard is: at a share u of a core, catching up on T seconds takes T·u/(1−u). A shard at 60%, which the workload
format allows, would be 36 s behind.

A first set of runs gave 2.3 to 3.4 worker cores against 2.4 to 2.6, as if a copy were free. It predates the fix to
[placement](other-workloads.md#a-checkpoint-that-never-ended), and the machine's load swung widely, so we do not know which misled us.

## Decision

Two copies. They cost about 1 worker core in 2.5, which is a fifth of the whole system at this scale, and turn a stall of over 4 s
into at most 0.15 s. The goal is 0.5 s.

More frequent checkpoints would not close the gap. The second of silence remains, a worker that is slow and not dead is never
replaced, and every checkpoint writes all state to every replica. And one copy has nobody to disagree with: a flipped bit would be
published as verified, and found only by a later replay.
