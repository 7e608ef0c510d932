# Dead nodes were forgotten

**How it showed.** With a worker and the only agent dead, a restart of the journal nodes made the cluster read as healthy. A dead journal node left `cluster targets` before its alert fired.

**Found by.** An independent tester (a model).

**Cause.** Journal nodes kept reports only in memory, for an hour, and none of each other.

**Fix.** Each keeps a [roll](../roll.md) on its disk. Agents have an alert.

**Test.** `TestADeadAgentIsStillListedAfterTheJournalNodesRestart`, and those of `internal/journal/roll`.

**Cost.** A worker or agent that is gone for good is a problem until it is removed.
