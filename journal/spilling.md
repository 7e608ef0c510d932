# Spilling instead of terminating

## The problem

A worker that ran short had the grid terminate its largest jobs. That kept workers alive, but made a job's fate depend on its
neighbours and on the operator. With nodes of 2 GiB, draining one of three workers ended 4 of 24 jobs of 20 MB and exited 0, and
one owner's job died because another started 120.

## Options

Only the last was built.

| Option | Verdict |
|---|---|
| Admit by the sum of the limits | 50,000 jobs of 256 MiB would need 12 TiB. |
| Admit by what jobs hold, and nothing else | Jobs grow after they are admitted, and a second worker can die. Needed, but not enough. |
| Hold the growing jobs until memory is free | They wait for each other for good, and a cancellation cannot reach a part that is held in an earlier epoch. |
| Drop a part, and run it again from the checkpoint when it has work | No disk, but each message costs a replay, and what was sent must be suppressed. |
| Leave it to the kernel's swap | Containers have none, and a collector that marks swapped pages never finishes. |
| **Save a part between two epochs, in the bytes of a checkpoint** | Chosen. Saving and restoring were already known to change no output, so this needs no new rule or format. |

## What had to be settled

- **A part cannot be saved in mid-epoch**, and may reach its limit there. So the rule of one overrunning part at a time stays. It used to run until its
  termination; now it runs to the end of its epoch, and leaves if anyone waits. If nobody does, it stays, or a part larger than the share would go to the disk after every message.
- **That part must not be throttled.** It may be waiting for crossings to settle, which waits for a part that waits for its memory.
- **An allocation that waits is not counted.** It was before. Twelve parts that each wait for 100 MB would have sent every small job to the disk.
- **Who leaves** is ranked by size times idleness, up to a minute. A part that is behind stays for 4 fuel a byte, so that it catches up by more than its round trip costs.
- **Checkpoints** refer to the files, and while memory is short the other parts' pieces go to a file too. Skipping checkpoints, as before, was
  fine for the seconds that a termination took, but would now keep the log from ever being compacted.
- **A takeover** fetches a checkpoint that does not fit into a file. Only a loaded part knows when it wakes, and showing it a marker too many would change its saved bytes. So each is loaded once, and
  moved on to its proper epoch without entering this one.
- **Files are unlinked when they are made.** A slot, several checkpoints and an upload can all refer to one, and the collector already knows when the last has gone. A crash leaves nothing to clean up.
- **Admission** is the control leader's, from what workers and lanes report anyway. Counting each new job at the mean size would have stopped bursts sooner,
  but beside a few large jobs it lets in only a few short ones a second. Bursts spill instead.
- **Only owners with a fair share wait.** At first a full cluster held back everyone. Workers know sizes and the grid knows owners, and joining them for 40,000 jobs each second would cost more than the rest of
  admission. So each copy names the cells in the middle of 16 equal portions of its memory, and its worker asks whose those are. An owner who holds nothing is never named. The share is a
  level to which the room fills, not an equal part, or 2,000 small owners would wait beside one large one. What is let in beyond the room spills.

## Measured

One run each, on a busy machine of 32 cores.

| Case | First release | Now |
|---|---|---|
| Nodes of 2 GiB; 24 jobs of 20 MiB; one of three workers drained, resumed, and another killed | 4 terminated by the drain, 2 by the death. Workers held up to 1,348 MiB. | All run. Up to 802 MiB. |
| The same nodes; one job of 40 MiB, and then another owner's 120 of 20 MiB within a few seconds | That job and 93 of the others terminated | It runs, 113 were admitted and run, and 7 waited. Up to 876 MiB. |
| Nodes of 1 GiB; 24 jobs of 100 or 150 MiB and 20 small; a checkpoint; a worker killed | Its test demanded that 23 be terminated | All finish. Up to 788 MiB. |

## Address space

The end-to-end test caps a node's address space at a third above its budget, and on a busy machine a worker sometimes died of that with its resident memory well within the budget.
About 300 MiB were live, but the collector's steady goal let garbage spread the heap to Go's limit of 768 MiB. Each array of 100 MiB then found no room in one piece, and took new addresses.

| Of a cap of 1,365 MiB | Runs | Peaks of the two surviving workers | Deaths |
|---|---|---|---|
| Before | 5 | 1,031 to 1,324, median 1,190 | 0, and 1 in 7 other runs |
| No memory made ready in advance, our first suspect | 5 | 1,099 to 1,340, median 1,140 | 0 |
| **Garbage keeps to half of the limit** while marking is cheap | 12 | 967 to 1,295, median 1,070 | 0 |
| That, and a large allocation waits for a collection in `Account.Room` | 12 | up to 1,347, and 1,075 resident | 3 |

The load varied between the rows. We did not find why the last is worse; a runner that waits is not counted, and may lose its turn.

## Still open

- Nothing bounds the [address space](bugs/a-worker-ran-out-of-address-space.md) that large arrays take.
- A journal node does not spill. With 1 GiB and 400 MiB of jobs, deriving the *whole grid's* records for the audit was refused for lack of room, so
  the `memory` scenario shrinks only the workers. One job's logs and replay load only its own parts.
- Parts that are all busy and do not fit together take turns at the disk's speed, and fall behind if their inputs come faster.
- Pieces of a checkpoint are written on the shard's thread, so a stalled disk stalls that copy. Its twin answers meanwhile.
