# JSON Lines gave whole floats as ints

**How it showed.** `reprise export` wrote an emitted 2.0 as `2`, and 1e20 with 21 digits. A reader took them for ints, though Parquet and values inside a list keep their type.

**Found by.** A tester, on the running system.

**Cause.** Go's encoder leaves out a fraction of zero.

**Fix.** A whole float gets `.0`.

**Test.** `TestJSONLinesHasOneLineForEachValue`, which had expected `0` for a float.

**Cost.** None.
