# Formats that differed from Python's in silence

**How it showed.** `f"{5:>08b}"` gave `"     101"`, `"%.3d" % 5` gave `"5"`, `round(1.5, 999)` gave 0, and `cmath.sqrt(5e-324)` was not a number.

**Found by.** A review of the second release's code.

**Cause.** Each part of a format was right alone, and some pairs were not. `round` ignored an error for long text, and `sqrt` halved its argument to 0.

**Fix.** Programs that are compiled under semantics 3 get Python's answers, or an error where Python has one for a precision or a conversion.
6,000 generated formats were compared with CPython. What still differs is Starlark's own: `g` without a precision shows every digit, and `repr` uses double quotes.

**Test.** `vm/testdata/semantics3.star`, which `TestLanguage` runs.
