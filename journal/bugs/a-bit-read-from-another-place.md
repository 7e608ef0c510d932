# A circuit read a bit from another place than it had written

- **Showed.** With `uint[2] i` at 3, `c[i + 1] = measure q[i + 1]` wrote `c[4]`, and `if (c[i + 1])` read `c[0]`. The shots were wrong, in silence.
- **Found by.** A tester of the fix for [an integer that wrapped](an-integer-wrapped-on-its-way-to-a-float.md), on the running system.
- **Cause.** That fix stopped an index from wrapping where it selects a qubit or a place to write, but not where a bit is read.
- **Fix.** A read takes the whole value too, if the register has such a bit. Otherwise it wraps as before.
- **Test.** `TestABitIsReadWhereTheSameIndexWroteIt`.
- **Cost.** An index that is meant to wrap inside a longer register needs a cast. The Qiskit adapter writes one already.
