# An agent ignored a step of time that came behind a gap

**How it showed.** A command started 0.3 s after its window had ended in logical time.

**Found by.** The simulator, in a run whose wall clocks had jumped, and whose new leader stepped logical time 0.9 s ahead.

**Cause.** The agent had missed an update of its schedule. It dropped the later ones whole until it had filled the gap, though each carried the new time.

**Fix.** Any newer update moves the agent's clock, whether or not its changes can be applied. An agent that hears nothing at all still learns of a step late.

**Tests.** `TestAStepOfTimeEndsAWindowThoughItsNewsComesAfterAGap`.
