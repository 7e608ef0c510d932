# Replacements filled the cores

**How it showed.** At four times the reference load, with 376 workers on nine machines, one zone was cut off for 35 s. Waits then stayed at 90 to 220 s while the load lasted, and 68 workers had copies where 24 would do.
In another run all busy workers were on three machines, beside six idle ones.

**Found by.** An independent tester (a model).

**Cause.** Each lane replaced the lost zone's copies at once, on cores that the other two copies needed. A copy's load is measured by the clock, so the starved ones looked heavy, and were moved to idle workers on the same cores.
Each move ran a fourth copy from the last checkpoint, which starved more.

**Fix.** [Copies that a shard can do without start only where there is room](../shared-cores.md), and a shard's copies keep to different machines.

**Measured.** Each zone had six workers on one core, which was 63% busy. The journal nodes and the generator shared two more. Each figure is one run on a busy machine, and all passed the six checks. Only the second run after the fix kept busy workers' seats.

    reprise bench workloads/other/cut-zone.json --workers 18 --lanes 2 --zones 3 --strike-zone --node-faults

[This script](../experiments/pinned-zones.py) pins the workers.

| | Before | After |
|---|---|---|
| Route p99 | 26 s | 0.14 s; 0.36 s |
| Longest route | 47 s | 1.1 s; 0.66 s, both as the zone returned |
| Most copies, of the 96 that are wanted, while the zone was out | 122 | 80; 85 |
| Epochs that the hashes were behind, 30 s after its return | 1,173 | 17; 18 |

**On separate machines.** Pinned cores share one kernel and one network. So the question for borrowed machines is whether a zone's loss leaves routes behind when workers share real ones.
One machine of four cores had the journal nodes and the generator, and three of two cores had six workers each. At `--scale 2` a workers' machine was 65% busy. One was cut off for 35 s, by the network.
In one run with the fix, the worst second's p99 was 3.1 s, and waits were calm again about 3 s after the cut had ended. In one run without, it was 41 s, and still 5 s when the load ended.
The hosts took 1.1 and 1.4 cores away. With one machine in each zone, this did not try the choice among a zone's machines.

**Tests.** `machines_test.go` in `internal/journal/lane/placement`.

**Cost.** Some shards have only two copies while a zone is out and the others are busy. A worker that shares its machine enlists twice a second.
