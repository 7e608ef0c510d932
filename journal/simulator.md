# The seeded simulator

`reprise sim` runs the production journal nodes, workers and agents as actors on the runtime of
[simulated-runtime.md](simulated-runtime.md). The gateway and the history's index are ordinary goroutines, so a small client
stands in for the first, and a plain scan of the committed entries for the second. The audit covers both on real processes.

- **Faults are drawn from a random subset of the kinds.** With all fifteen in every run, no run would dwell on one.
- **The truth is derived a third way.** The checkers run each lane once more, with its carried bytes, in a single set of cells. Replay
  (without carried bytes) and queries (through the workers' damaged caches) are compared with the journal and with that.
- **Replicas are compared as they commit,** not only at the end, so an entry that is overwritten later is seen.
- **Disks that forget are a fixed minority.** Anything else may fail all at once.
- **A seed repeats its faults and its journal.** The last check of queries runs the production reader, whose goroutines reach the caches in any order. So the idle milliseconds after that can differ, and with them a count of commits.
- **Each checker has a planted bug** in the tests, and the test fails unless that promise is the one reported.

## What it found

| Where | What |
|---|---|
| 45 of the first 100 seeds | Our checker: it counted the grid's rejection of a late `finish` as an outcome of the result with the same number |
| Seed 113 | A divergence with no record: [wrong-copies.md](wrong-copies.md) |
| 165 of 200 seeds | The second containment test matched stamps in the wrong order: [replay.md](replay.md) |

The seeds that found bugs in the system are in `internal/lab/sim/testdata/failed_seeds.txt`. A seed's run changes whenever the code
sends other messages, so an old seed no longer repeats its old failure exactly. Each such bug needs a directed test as well.

## 100,000 seeds

At commit 97a309e, 97 of 100,009 seeds failed (0.75 core-seconds each). Several thousand seeds before that had shown none of them.

| Seeds | Reported as | Cause | Outcome |
|---|---|---|---|
| 54 | An acknowledged input is not in the journal | The checker. Its record of the journal trails the acknowledgements by up to 50 ms, and it stopped at the first moment that all looked done. | It now demands 300 ms of quiet. All 54 pass at that commit. |
| 22 | An input has two outcomes | The checker. Commands count their tags from 1, like its devices did, so the rejection of command 33 passed for that of result 33. | Results' tags start at 2²⁰. All 22 pass at that commit. |
| 14 | The second containment test | The exposure forgot the links of an ended job, which still logs the answers that it rejects | Fixed: [replay.md](replay.md) |
| 7 | No progress | A founder of a lane was down from its first milliseconds, and then other disks were wiped. The lane sees a majority of empty disks and waits for its operator. | Fixed later: [stale-disks.md](stale-disks.md#wiped-or-merely-behind-by-everything) |

For the last, we considered going on from the best log once every replica has answered. That is safe within the fault model. But when
a majority really has been wiped, it would lose confirmed inputs without anyone having agreed to that. We also believed that a mark
on each founder's disk would miss lanes that are added later, and so left the refusal as a stated limit. That belief was wrong.

The same seeds at commit fce2875, with those fixes, left 10 of 100,000. Nine are that refusal. In seed 17092, results were saved
while the checker was still waiting for a repair, and so lay past the last verified epoch, where it did not look. We found each of
them in the lane. The checker now lets the run settle again, and the seed passes at that commit.

## After the founders' mark

Four directed runs (3 and 5 replicas, a first lane and an added one) crash a founder just before its first entry and wipe as many
disks as may be lost. All four fail at fce2875 and pass now. They carry the weight, as the nine seeds no longer give their old runs.
Since then 1,285 new seeds passed at dbf844a and 391 at 8c0a6b9, which is too few to show that a rate of 1 in 10,000 is gone. The replicas' own
chaos test, at its first strictness, passed 1,500 seeds, and 2,500 more with faults aimed at a lane's first milliseconds.

## After the work on speed

Fresh seeds, on machines of 8 cores, at about 0.6 core-seconds each. None failed, so the list of kept seeds did not grow.

| Commit | Seeds | Node faults | Inputs checked | Epochs replayed | Faults deleted | Divergences recorded |
|---|---|---|---|---|---|---|
| 258b336 | 102,000, from 1,000,000 | 563,362 | 65,900,132 | 55,444,750 | 101,720 | 19,026 |
| 0265dc1 | 28,800, from 1,102,000 | 159,646 | 18,621,051 | 15,576,447 | 28,703 | 5,294 |

At the old rate of 9 in 100,000, about 12 of these would have met the founders' refusal. The first row also had 68,009 changes of topology,
328,151 moves of windows and 5,097,251 spread results. The rarest thing counted is a spread result that comes after its window was revoked:
2,624 times, and in only 873 of 4,080 batches of 25 seeds.

## Toward 10,000 in a row

The target was missed. Of 11,200 fresh seeds, with their lineages, four failed: one for the product, and three for the checks or the generator. The last 5,159 passed, in two ranges and at four commits.
A seed costs about 2.3 core-seconds with `GOGC=800`, which saved about a quarter on 12 seeds.

| Commit | First seed | Seeds | Failed |
|---|---|---|---|
| 52af0e12 | 2701100700000 | 400 | |
| 3f1f2a87 | 2701100700400 | 400 | |
| 7b7d7934 | 2701100700800 | 1,200 | 2701100700954: [the generator's grid](bugs/the-generators-grid-saved-a-checkpoint-too-early.md) |
| b530fd7d | 2701100702000 | 800 | |
| 91e9f984 | 2701100702800 | 1,600 | 2701100704363: [a newcomer missed the pass](bugs/a-newcomer-missed-the-pass.md) |
| 8845bfd7 | 2701100704400 | 800 | |
| 73ab549e | 2701100705200 | 800 | 2701100705789: [the check of a command's start](bugs/two-checks-asked-too-much-of-an-agent.md#a-jump-that-no-agent-has-heard-of) |
| 0fc22335 | 2701100706000 | 800 | 2701100706040: [the check of replies](bugs/two-checks-asked-too-much-of-an-agent.md#replies-to-a-dead-agent) |
| 0fc22335 | 2701100800000 | 800 | |
| 8621a4f6 | 2701100706800 and 2701100800800 | 800 and 400 | |
| 6f0d2cdf | 2701100707600 and 2701100801200 | 800 and 400 | |
| 44e499de | 2701100708400 and 2701100801600 | 800 and 400 | |

### A second attempt

Four more seeds failed, all of them at fdd18b49 too: three for the product, and one for a check.

| Commit | First seed | Seeds | Failed |
|---|---|---|---|
| fdd18b49 | 2701101000000 | 3,500 | |
| With [leapt seals](bugs/a-leap-of-time-let-two-agents-drive-one-device.md) | 2701101003500 | 3,000 | 2701101003949 and 2701101004457: [two runs with the same seal](bugs/two-runs-began-with-the-same-seal.md) |
| With their fix | 2701101006500 | 8,000 | |
| b8d5eecc and 4b0a0f73 | 2701101014500 | 5,000 | 2701101015540: [the check of replies](bugs/the-check-of-replies-did-not-wait-for-a-dispute.md). 2701101016811: [a cancelled dependent](bugs/a-late-fault-reached-a-cancelled-dependent.md) |
| With the last fix, d8109473 | 2701101019500 | 1,500 | |

Between the second failure and the third, 11,082 passed in a row, over four builds, the first of them without that fix. The last 4,188 passed. With four failures in 21,000 seeds, such a run proves little.
