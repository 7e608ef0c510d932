# A failed handover excused a slow leader

**How it showed.** A leader's sends were 20 ms late, and its invitations to a successor were lost. It gave up the handover, was elected again, and still led ten seconds later. The last release replaces it within a second. No release has this.

**Found by.** A second reader (a model), who put the old delay back into a test whose successor had 60 ms.

**Cause.** After a failed handover the leader stood again at once, and won. It then read its own note of the move, and took its delay for [load that a move had not cured](../who-leads.md#the-rule), which is excused for two minutes.

**Fix.** If the lead was to move for a delay and the successor still answers, the leader lets the others stand first. Otherwise it stands at once, as before.

**Tests.** `TestASlowLeaderIsReplacedThoughItsInvitationsAreLost`, with 20 ms. The lane stalls for 344 simulated ms there, and did for 361 without the fix.
