# A duration's name swallowed assignments to other variables

**How it showed.** After `def wait(qubit a) { duration t = 10ns; ... }`, the statement `t = measure q;` on a bit `t` was dropped.

**Found by.** A tester of the second release.

**Cause.** The parser kept durations by name, for the whole file.

**Fix.** The names have scopes, and any other declaration hides one.

**Test.** `TestADurationsNameHasAScope`.
