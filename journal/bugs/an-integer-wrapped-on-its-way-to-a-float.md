# In a circuit, an integer wrapped on its way to a float

**How it showed.** In `for uint[4] i in [1:1] { angle a = -i * pi / 3; }`, `a` was 5π. Likewise `float f = k * k` and `uint[8] s = k + k` wrapped at the width of `k`, `[0:i-1]` ran to 15,
`uint[8] * int[8]` could be negative, a loop's plain `int` took the width of its other operand, and NaN was less than everything.

**Found by.** This is not on record.

**Cause.** Outside a gate's argument, every operation wrapped at once.

**What is right.** The language follows C99, which promotes a narrow integer before arithmetic. Qiskit's importer never wraps. Qiskit's own expressions keep their operands' type,
but cannot negate a `uint`, mix one with a float or widen one without a cast. So the three conflict only where a result is compared, cast, or stored at its own width.

**Fix.** Those uses wrap as before. A result also remembers its whole value, which counts when it meets a float, is given to a wider type, or is a qubit's index, a size or part of a loop's range.
Integers of 32 bits or more still overflow, as in C, unless an unsigned one only fell below zero. `-k` of an unsigned `k` is negative. An unsigned operand that the signed one's type cannot hold makes the result exact.

An `angle` remains a float, as in Qiskit's importer: it is neither rounded to its size nor taken modulo 2π.

**Tests.** `TestAnIntegerDoesNotWrapOnItsWayToAFloat`, `TestAnIntegerDoesNotWrapInARangeOrAQubitsIndex` and `TestSignsAndWidthsMix`.

**Cost.** A circuit that went round a register by `q[k + 1]` is now refused at the last qubit, and must write `q[uint[2](k + 1)]` or use `%`.
