# A removal waited for a balance

**How it showed.** A lane had two replicas in one zone, and its third was down or had a lease to stop. `cluster remove` of a dead spare waited for good, and the spare stayed a member. No release had this.

**Found by.** An independent tester (a model).

**Cause.** The balance that mends crowded zones came before the removal, and had to succeed.

**Fix.** The node is removed first. The balance is given up on an error, or while a replica is down or a journal node has a lease.

**Test.** `TestARemovalDoesNotWaitForABalanceThatCannotBeMade`.

**Limit.** The zone then stays crowded, with a warning, until `cluster balance`.
