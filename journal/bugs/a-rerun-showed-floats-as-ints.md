# `reprise rerun` showed whole floats as ints

**How it showed.** Emitted 2.0, 1e20 and -0.0 came out as `2`, 21 digits and `-0`.

**Found by.** A tester, on the running system.

**Cause.** The fix for [exports](an-export-wrote-floats-as-ints.md) was theirs alone.

**Fix.** Both use `format.EmittedFloat`.

**Test.** `TestARerunsWholeFloatsAreNotShownAsInts`.

**Cost.** None.
