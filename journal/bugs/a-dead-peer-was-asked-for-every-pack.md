# A dead peer was asked for every pack

**How it showed.** `cluster replace` of a dead journal node took 17 to 30 s and more, with its lanes on one replica fewer. The newcomer fetched exactly four packs a second. Nothing was lost.

**Found by.** The promise check, in `zombies-empty` and `zombies-empty-cut`. 20f91cfc fails in the same way.

**Cause.** Silence was remembered for each pack, and not for each peer. Every pack asked the dead member first, and held one of four places for a second.

**Fix.** A peer that was silent is asked last for 10 s. Each pack keeps one order for a whole round, so no denial counts twice.

**Test.** `TestADeadPeerIsNotAskedFirstForEveryPack`.

**Cost.** After one silence of its other peers, a replica fetches from the leader for 10 s.
