# A wrong copy was asked what had been sent

[The gate](../gate.md) has since replaced the mechanism in which this bug lay.

**How it showed.** After a lane changed its leader, an audit could ask the copy with bad memory. That might deny a right send, whose job was then marked and ended, or vouch for its own wrong reply.

**Found by.** The author of the audit of wrong sends, while listing its limits.

**Cause.** A new leader compares no copy in epochs that are already verified, and took all of them for right there.

**Fix.** A leader first asks copies that it has compared in those epochs. Any other is sent a sum of the journal's digests for each epoch, and answers only if its own is the same.

**Tests.** `TestANewLeaderAsksNoWrongCopy` and `TestACopyThatIsWrongInVerifiedEpochsIsNotBelieved`.

**Cost.** Each replica keeps 128 bytes for each of the last 1,000 epochs that has records. A new leader may have to read those back from its log, at up to 16 MiB in a tick.
