# Waiting for a lost machine

**How it shows.** Everything stops, by a power cut or by `reprise down`, and one journal node never returns. The others of three or five are a majority
with sound disks, and take no input until `reprise cluster lost` names it. Nothing is lost, and their errors give the command.

**Found by.** It was a known limit of the second release, and a tester of that release showed it.

**Why it stays.** The others [cannot tell](../limits.md#a-machine-that-never-returns) that their own disks are current. Four or six replicas [go on unaided](../even-lanes.md).

A clean stop could be witnessed. But that record must be withdrawn before the replica's next promise, or a disk that is later rolled back to the stop
matches it and votes. That puts the witnesses on the path of every start, and we have no model that shows when it may be skipped.
A mistake would lose saved inputs, to spare one command to an operator who is present. [Lost machines](../lost-machines.md) has the other options.

**Tests.** `TestAMajorityGoesOnUnaidedAfterAPowerCutTakesAMachine` and `TestAMajorityGoesOnUnaidedAfterACleanStop` are expected to fail.
