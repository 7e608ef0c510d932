# Starting without a machine that a power cut took

## Problem

After a stop of all, a lane [waited for every replica](bugs/waiting-for-a-lost-machine.md) until an operator named the lost one. For three or five replicas [it must](limits.md#a-machine-that-never-returns).
Four or six have a heard, sound holder of every commit with one replica unheard and a whole minority stale. They waited only because the census allowed for half of the disks being stale, and had to hear the last leader.

## Rule

Once all other journal nodes have said that they [have not joined](bugs/an-even-lane-that-had-grown-forked.md), the census allows for the largest minority: one of four, two of six. If it then lacks only a leader, and no replica that it hears follows one, it **deposes** any that it cannot hear.

1. After the 2.5 s in which votes expire, the reports show a term no earlier than any in which this replica has acknowledged anything.
2. Its probes ask the others to save the next term. Each that has done so is news, at which the census begins again.
3. So the reports that count were all asked for after a majority had left the old term at one moment. The old leader can get no further acknowledgement from them, and one that forgets the term finds it again in its own census.

Such a start also needs one worker's answer, since the silent replica may be the only node that [knows of later members](repair.md#nodes-that-return-and-old-disks). The commit path is unchanged.
Two voters still allow for one stale disk, as a lane passes through two on its way from three.

## What the model refuted

[The guard's model](census.md#the-model) now lets replicas leave the leader's term, and forget that they did. Each of the first two rows is a planted bug in its tests.

| Design | Verdict |
|---|---|
| Go by the arithmetic alone, as an automatic `cluster lost` would | Loses a commit with four replicas. The unheard leader lives, holds a forgotten acknowledgement, and gets another from a replica that has already reported. |
| Each replica leaves the term as it reports | Loses one with six. Two reporters in turn forget the new term before a majority holds it, and return to the old leader. |
| Depose while the voters change, if both sets are covered | **We built this first,** and the model lost a commit between four and five, both ways. It lay with the silent leader, the stale replica and the one that joins or leaves, whose log the floor [then left out](bugs/a-census-left-out-a-newcomers-log.md). A start amid a change still needs the leader, or `cluster lost`. |
| Allow for one stale disk of five | Narrows the fault model. |
| Depose whenever the leader is unheard | Safe, but a replica with one cut link would force an election at each of its starts. |

The rule holds for 3 to 6 voters, every change between them, and an absence in lanes of 3 and 4. The changes between 5 and 6 take up to 3 minutes each, so the ordinary tests depose nobody there, nor in a change with an absence. `-whole-model` does.
Two other counterexamples were the model's own. It let a report count as deposed because the commit had been counted meanwhile, and let a leader count by voters that were committed in a later term.

## Measured

On real processes, with every node killed and the control leader left dead, a job ended 3.6 s after the others were started, with four replicas and with six (one run and two). In the simulator, 80 seeds of `TestChaosOnEvenLanes` pass.

## Cost

An even lane survives no more failures while it runs than the odd one below it, and each commit waits for one more disk. So the defaults stay odd, and [the manual](../docs/operations.md#how-many-replicas) says when to choose which.
Six replicas that lose two machines in a power cut still need `cluster lost`. So does any lane that [misses a journal node which is none of its replicas](saved-before-serving.md#what-it-costs), so the whole gain needs a cluster without spares.

## Second reading

- **Two losses inside the fault model,** both fixed: [a lane that had grown by one](bugs/an-even-lane-that-had-grown-forked.md), and [a newcomer's log](bugs/a-census-left-out-a-newcomers-log.md).
- **Five that shrink to four** may have two stale disks until the entry after the removal is committed, and the model now checks that. From then on two are half of the lane. A repair of three or five passes through four or six, which have the same minority.
  A repair of four passes through five, and is covered as a growth. The model has no room for seven, so only the simulator plays six that grow.
- **Both dismissed counterexamples were the model's.** The product begins its census again whenever a reporter leaves the term, so no earlier report counts as deposed. A leader applies only changes that it committed itself or inherited,
  and a commit by acknowledgements still in flight equals one made before their senders left the term, which the model has.
- **The planted deposition amid a change** gave way to two planted bugs for its cause: a census that leaves out the log of a newcomer, or of one that has left.
- **The changed tests stand.** The chaos tests' count of stale disks is the same for 1, 3 and 5 founders, which were all that they ran. `TestNoLeaderIsDeposedWhileTheVotersChange` rightly waits for the promotion to commit: one that only the dead leader holds has changed nothing.
- **On real processes,** four replicas and a spare ran a job 4 s after a power cut that took one machine and rolled another back. They replaced it, did the same after a second cut, took the first machine back with its oldest disk, and replayed every epoch.
