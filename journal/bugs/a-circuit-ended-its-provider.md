# A circuit ended its provider

**How it showed.** One odd circuit ended a provider's process, with every other device's command.

**Found by.** An independent tester (a model).

**Cause.** The listing took a qubit's number for a bit's, assumed that a gate acts only on the qubits that it is given, and recursed once for each case of nested switches. Nothing recovered from a panic.

**Fix.** The first two are mended. One bound covers the compiler's recursion through statements and expressions, and a panic on a command's goroutine fails only that command.

**Test.** `TestListings`, `TestNestingOfAllKindsTogetherIsBounded`, `TestAPanicFailsOnlyItsCommand`, and `FuzzCompile`, which also lists.
