# A shorter CI, in two halves

**Problem.** CI took 28 minutes on 32 cores, and tests on real clocks failed by chance. The simulator took every core just as the first clusters started. About 1,000 Python tests shared three processes, and 200 crash trials then ran alone.

## Where the time went

One run of 794c98bf's tests, on a crowded machine, so trust the processor times:

| Part | Processor-seconds |
|---|---|
| Go's tests | 8,300: end to end 2,300, of which much is compiling; the simulator 1,400; replicas 900; the audit and the horizon 600 each |
| Python's, without the crash trials | 3,900, a quarter of it in the kernel |
| One run of `examples/hydrogen.py`, which each crash trial makes two or three times | 13 with 32 cores in sight, and 2.3 with two |

## Decision

1. **Tests in simulated time run first, with all else that waits for no clock:** the linters, the other processors, and the compiling of five old releases. They may crowd each other. Tests on real clocks then have the machine.
2. **Each Python process keeps to four cores,** and each cluster of the crash trials to three. Qiskit and Go start a worker for each core that they see. Eight Python processes then fit beside Go's tests.
3. **The crash trials run on 25 clusters, and not 10, each driven by a process of its own.** Every trial keeps its script, its fault and its limits. They take 137 s.
4. **The rolling upgrade runs alone,** as it limits every route's wait to a second.
5. **Everything is compiled with `-trimpath`,** as releases are, so the dependencies are compiled once and not twice.
6. The horizon's and the keeper's tests start at most eight and six clusters at once. At a load average of 300, fourteen of the horizon's had failed together.

With an empty build cache, the first half took 297 s, Go's tests on real clocks 474, and Python's 347 beside them, in one run. The changes were not timed one by one.

## Wrong guesses, and what was not chosen

- **A lighter script for most crash trials** was the plan. It would have changed a fault test's workload, and the script was not heavy: it was only running on too many cores.
- **Setting `OMP_NUM_THREADS` and its kin to 1** changed nothing, since `reprise run` does that already. Most of the cost is probably Qiskit's pool of processes, which those do not limit.
- **Threads that keep to different cores** drove the crash trials at first. None of 80 trials then got as far as its checks, and each took a minute, with the machine nine tenths idle. The likely cause is that ten threads scanned `/proc` under Python's lock, and missed a script that now ends in 3 s. Two such threads passed, and so do 25 processes.
- **Dividing the cores between the halves** keeps them apart too, but gives the real clocks fewer cores for longer, and needs `taskset`.
- **Folders in memory** would end the contention for the disk, but no test would then meet a real sync.

## Cores of their own

CI then refused three landings of four, each for one or two tests. A review by a model found that Go's packages, with up to eight clusters each, ran on the very cores to which the eight Python processes were pinned. So we took back two choices above, and let CI take up to 25 minutes.

- On real clocks, Go's tests keep to one half of the cores, four packages at a time. Python's keep to the other, in five processes of three cores. The crash trials then run alone, as the rolling upgrade does.
- Go's cache keeps no result of that half. It had let a local run reuse one lucky pass, which a fresh CI then drew again.
- `scripts/repeat` runs a test 20 times, with a copy on each core, and counts the failures. A new or changed test on a real clock passes it before it is merged.

Nothing is retried. [Each failure on the way](ci-failures.md) is listed with its cause.

## What can still fail by chance

In one run beside other work, at a load average of 400 to 600 and 0.1 s a sync, twelve tests failed that pass on a quiet machine. Most had lost a short window, or run out of time. One showed [a real gap](bugs/a-slow-node-answered-before-it-repeated-an-unshare.md). The disk is the scarcer resource: no stage limits its syncs.
