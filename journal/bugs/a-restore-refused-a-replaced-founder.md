# A restore was refused once a founder had been replaced

**How it showed.** After `reprise cluster replace` of a founding journal node, a restore with the cluster's own folder stopped, and asked for new credentials.

**Found by.** An independent tester (a model).

**Cause.** A restore gives the lanes to the founders, and the configuration still lists the removed one, whose key must stay refused.

**Fix.** Its replicas go to the first added node that lacks them, or else to another founder. Added nodes can be restored, and the command names those that need it. Only the restore of the removed node itself is refused.

**Rejected.** To take the archived topology. Its addresses may be gone, and the configuration is how an operator says where the new nodes are.

**Test.** `TestTheReplicasOfARemovedFounderAreRestoredToAnotherNode`, and the tester's run on real processes.

**Left.** The choice heeds no zones, so `reprise cluster balance` should follow.
