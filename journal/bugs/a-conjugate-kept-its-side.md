# A conjugate stayed on its side of the negative axis

**How it showed.** `cmath.sqrt(complex(-4, 0).conjugate())` was `2j`, and its phase π. Python gives `-2j` and −π. So did the elements of a complex matrix's `H` and `conjugate()`.

**Found by.** A tester, on the running system, against Python.

**Cause.** A conjugate subtracted the imaginary part from 0, which keeps a real matrix real, but never gives −0.

**Fix.** From semantics 3 (`ConjugatesZero`), that of a complex number or matrix negates it. The library's own algorithms are as they were.

**Test.** `TestLanguage`, in `semantics3.star`.

**Cost and limit.** Such a number prints with `-0j`, as in Python. A product of two numbers without imaginary parts still has +0 there.
