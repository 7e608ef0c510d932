# A refused crossing stopped its worker

**How it showed.** Only when planted: a lane refused a worker's crossing as invalid, and the worker stopped with all its copies. No job is known to cause that, as cells bound their crossings.

**Found by.** An earlier review, test or check, which had to plant the refusal. Which is not on record.

**Cause.** A producer survived only the refusal of an agent's results. A crossing cannot just be dropped, as its lanes' books would never balance.

**Fix.** The sender's own leader checks each crossing before [its gate](../gate.md) counts it, so no other waits behind a bad one. The copy is then treated like one that has panicked: it throws its cells away, names the problem, and starts from a checkpoint after 5 s. So it derives the
crossing again, which cures damage.

Sending the same bytes again was simpler, but a damaged body is in the copy's outbox too, and would reach its checkpoint.

**Tests.** `TestAWorkerOutlivesTheRefusalOfOneJobsCrossing`, `TestACrossingThatIsAlwaysRefusedStallsOnlyItsShardAndIsNotLost`.

**Cost.** If a bug makes every copy send such a crossing, its shard and the hashes stand still until the bug is mended, as after a panic. A worker whose own packed offer
no longer parses still stops, since it cannot tell whose crossings those were.
