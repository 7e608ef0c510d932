# Replies that were lost with all their holders

[A cursor](../replies.md) has since replaced the mechanism in which this bug lay. Its tests hold the same promise.

**How it showed.** An agent or a gateway heard nothing for 7 s while the relays restarted. Up to 188 replies never came, and nothing said so. The same happened if both copies restarted too. The audit excused it.

**Found by.** It was a known limit of the second release, and a tester of that release showed it.

**Cause.** A relay let copies forget what a silent listener lacked, and its next run knew nothing of that. A new copy sent nothing for verified epochs.

**Fix.** Copies, relays and listeners each answer for a reply until another does: see [replies](../replies.md). The audit has no excuse left.

**Tests.** `TestALossIsToldThoughEveryRelayHasRestarted`, `TestRepliesComeOrAreToldThoughAllTheirHoldersRestart`, `TestOneDeadRelayRaisesNoAlarm`, `TestAListenerTellsOfALossOnlyIfARelayMayHaveLetGo`.

**Cost.** Relays greet the control lane's replicas twice a second, and copies send one more message each tick. Copies keep replies that have no listener for 6 s. After a restart of everything under load, replies of up to 1,500 epochs come again, and verification can wait up to 8 s for that.
