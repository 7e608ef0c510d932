# Zones were not mended after a node's death

**How it showed.** After a repair, `replace` gave the new machine no replica, so one zone kept each lane's majority. And when the preferred zone's leader died, another zone led, though the preferred one had a sound replica.

**Found by.** An independent tester (a model).

**Cause.** A successor took only what the old node still held. Only a lane's first replica was preferred, dead or alive.

**Fix.** Removing a journal node balances the lanes if that would relieve a zone. When a first replica is silent, the cluster puts another of the preferred zone first.

**Tests.** `TestAZoneThatARepairHasCrowdedIsMendedOnceAnotherHasANode` and `TestAnotherNodeOfThePreferredZoneLeadsInPlaceOfASilentOne`.

**Limit.** The lead does not go back to the node that returns, until a `balance`.
