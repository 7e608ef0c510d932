# A revocation waited for the thief

**How it showed.** With a copy of an agent's key at work, `cluster revoke` never refused it, and the thief kept the devices. `replace-authority` could be held up for ever in the same way.

**Found by.** Two independent testers (models), one on a running cluster and one by reading.

**Cause.** To spare the node a gap, both commands first waited until its status showed the new certificate. Whoever has the key writes that status.

**Fix.** No refusal waits on the word of the one who is to be refused. `revoke` refuses first. `replace-authority` needs a majority of the journal nodes, since they do the refusing and the operator's own client would be cut off otherwise. Other nodes get ten seconds, and are then named.

**The first fix stopped a degraded cluster.** With one of three journal nodes down, revoking another took the majority, unwarned, as a third tester (a model) showed. Such a node is part of the majority that must save and enforce the refusal. So for it alone the command waits as before, and says that the key is not yet refused. `--no-wait` accepts the stop. Both commands now count each lane's replicas.

**Rejected.** A short wait before `revoke` refuses: nobody copies files in seconds, so it would only delay the refusal. No wait at all in `replace-authority`: three quick runs would cut off a sound cluster.

**Test.** `TestAKeyThatIsInUseIsRevoked`, `TestOnlyAMajorityOfJournalNodesCanHoldUpANewAuthority`, `TestOnlyAJournalNodeThatALaneNeedsIsSparedARevocation`. `test_a_revoked_runner_loses_its_script_at_once` now gives a healthy runner a copy of its key that is never renewed. So its silence begins with the revocation, and [cannot race it](a-test-of-revoking-raced-the-runners-silence.md).

**Cost.** A revoked node and its standby are cut off until they have their new files: about a second under `reprise up`. `renew` replaces a key that has not leaked without a gap.
