# Runners that died while idle failed the next script

**How it showed.** Five runners were killed while idle. The next script failed as "interrupted 5 times in a row" without having run, beside a healthy runner.

**Found by.** An independent tester (a model).

**Cause.** The pool counted silence only for runners that had a script, and counted each as that script's crash.

**Fix.** From semantics 5, a turn begins only when its runner has reported it, and only such a turn can crash or use up `--time`. One runner's silence puts all idle ones in doubt.

**Test.** `TestAnyNumberOfRunnersThatDiedIdleCostAScriptOneSilenceAndNoCrash` and `TestAScriptThatKillsItsRunnerAtOnceHasCrashed` in `internal/core/hosting`.

**Cost and limits.** A script starts one journaled report later. After a runner's silence, idle ones get no script for a second.
