# The gap before maintenance

**How it showed.** With a day's maintenance due in 40 s, `book(device, 60, at_least=10)` got a window a day later.

**Found by.** A review of the second release's code.

**Cause.** The search skipped any maintenance that the longest window would touch.

**Fix.** In semantics 3 it searches for the shortest, and lengthens that up to the maintenance.

**Test.** `TestAtLeastTakesAGapThatEndsAtMaintenance`.
