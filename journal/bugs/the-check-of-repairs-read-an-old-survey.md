# The simulator called lanes whole by a survey from before a loss

**How it showed.** Seed 2701093418 cut the power while a dead replica was still a voter, and then demanded a start that no rule allows.

**Found by.** The simulator.

**Cause.** Its operator keeps the last survey that the control lane answered. That lane had no leader from just after the loss until the check.

**Fix.** The survey must have begun during the wait, and list no lost node. The check now demands more than before.

**Test.** The seed, as far as it still gives that run.
