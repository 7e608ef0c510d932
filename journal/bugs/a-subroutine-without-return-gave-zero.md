# A subroutine without `return` gave 0

**How it showed.** An OpenQASM `def` with a result type that reached its end without `return` gave 0, and no error.

**Found by.** A tester suspected it, and a test of the compiler showed it.

**Cause.** A call's result starts as zero, and nothing checked that a `return` had set it.

**Fix.** A call that expands to no `return` is refused, with the subroutine's name and the call's line. Where the run decides, it fails with that error on reaching the end.
Refusing every body that might reach its end would also have refused correct ones, such as a search that always finds something.
The first fix also refused calls that the run skips, as after `if (n == 0) continue;`, which a tester of it found. So after any jump, the run decides.

**Cost.** Such a call fails even if its value is not used.

**Test.** Cases in `TestUnsupportedFeaturesAreNamed`, `TestRunsEnd` and `TestSubroutinesAndOtherToolsHabits`.
