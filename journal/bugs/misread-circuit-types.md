# Inputs, loop variables, angles and backward slices were misread

**How it showed.** `--input s=0110` for a `bit[4]` gave 1110, and 1.9 for an `int` gave 1. A loop's variable had no type. `angle[2]("10")` was 2 radians. `q[:-1:]` was empty.

**Found by.** A tester of the second release.

**Cause.** Inputs were cast, a loop's type was skipped, an angle is a float, and a slice's default ends ignored its step.

**Fix.** An input or a loop's value that its type cannot hold is refused, and so are digits with a leading zero on the command line, which now takes `0b0110`. Conversions between bits and angles are refused. Default ends follow the step's sign.

**Tests.** `TestWhatATypeCannotHoldIsRefused`, `TestLoopTypesAndBackwardSlices` and `TestCircuitReadsStandardInputAndBits`.
