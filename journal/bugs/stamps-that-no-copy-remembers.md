# Stamps that no copy remembered

**How it showed.** A wrong crossing was stamped, and the copies that knew its epoch were gone before the audit. Its jobs were put in a fault's scope, but were neither marked nor ended, so one could give a wrong result or hang.

**Found by.** The author of the audit of wrong sends, while listing its limits. The simulator, seed 48, then showed what the fix costs.

**Cause.** An epoch's balance says only that some stamp in it is wrong. Which one, only a copy that ran the epoch can say, and one that starts from a later checkpoint cannot.

**First fixes.** Under semantics 3, a stamp of an unbalanced epoch that no copy vouched for counted as wrong. That ended sound jobs too: seed 48 had 68 accusations for 10 wrong stamps.
So copies went back to earlier checkpoints to answer, and then a referee read the sender's records where none could. Sound jobs were still ended if those could not be read within 20 s.

**Fix.** A crossing is stamped only once two workers have vouched for its bytes, so no stamp is in doubt, and no job is ended for one. See [the gate](../gate.md). An epoch's balance stays, as an alarm.

**Tests.** `TestNothingThatOneCopyDoesWrongTakesEffect` and `TestABadCopyThatDiesUncomparedLeavesNoTrace`.
