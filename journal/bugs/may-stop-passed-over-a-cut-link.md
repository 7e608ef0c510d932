# `may-stop` passed over a cut link

**How it showed.** With the link between two followers cut, their leader was cleared to stop, and the cluster stopped with it.

**Found by.** An independent tester (a model).

**Cause.** Only the links of the leader and of the asked node were looked at.

**Fix.** A lane's replicas report to each other. Two that do not hear each other are a problem, and count as one.

**Test.** `TestReplicasThatCannotHearEachOtherDoNotStandInForAThird`.
