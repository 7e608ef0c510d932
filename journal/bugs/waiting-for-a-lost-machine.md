# Waiting for a lost machine (open)

**How it shows.** Everything stops, by a power cut or by `reprise down`, and one journal node never returns. The others are a majority
with sound disks, and take no input until `reprise cluster lost` names it. Nothing is lost, and their errors give the command.

**Found by.** It was a known limit of the second release, and a tester of that release showed it.

**Why it stays.** Let B and C return without A. Two histories fit all that they hold:

1. A is dead, and both disks are current.
2. A and B committed an input while C was cut off. A is only slow to start, and B's disk is a copy from before that input.

Both are within the fault model. In the first, going on is right. In the second, it drops an acknowledged input and gives its epoch a
second hash. No rule at B and C can do one without the other, and no timeout helps, since A may be later than any. With five replicas,
four returning disks would do if only one were old, but the model allows two: A and those two may have been the majority.

So someone else must know. A witness would have to learn of each commit before it is acknowledged, which makes it one more replica.
An operator knows that A's disk is gone, and that is the command.

A clean stop could be witnessed. But that record must be withdrawn before the replica's next promise, or a disk that is later rolled back to the stop
matches it and votes. That puts the witnesses on the path of every start, and we have no model that shows when it may be skipped.
A mistake would lose saved inputs, to spare one command to an operator who is present. [Lost machines](../lost-machines.md) has the other options.

**Tests.** `TestAMajorityGoesOnUnaidedAfterAPowerCutTakesAMachine` and `TestAMajorityGoesOnUnaidedAfterACleanStop` are expected to fail.
