# A returned replica stayed shunned

**How it showed.** Three machines had a replica and a worker each. One stalled for some seconds, and went on just as another died. Two sound machines were up, and waited for `cluster lost`. Plain Raft would have served. The last release has this. Our first fix left it where the workers had machines of their own, and where two zones of five failed.

**Found by.** An independent tester (a model), on real processes. A second reader (a model) found the rest, with generated faults.

**Cause.** The two workers that were left witnessed an [absence](../lost-machines.md#absences). Its end takes every other replica or two witnesses, and the machine that died held one of each.

**Fix.** No absence opens [unless it could end](../saved-before-serving.md#the-rule) without any minority of the replicas, with their machines, their zones or a minority of the workers.

**Tests.** `TestMachinesThatWereAwayStandInForOnesThatHaveFailed`, for three to six machines, and `TestAZoneThatWasAwayStandsInForOneThatHasFailed`. Those of `minority_test.go` take turns to fail in each layout.

**Cost.** On those three machines, a journal node that restarts beside a dead one waits for it, since two of three have then been down: `TestARestartWaitsForADeadMachineWhoseAbsenceCouldNotEnd`.
