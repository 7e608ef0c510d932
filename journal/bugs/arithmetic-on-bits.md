# Arithmetic on a circuit's bits wrapped at one bit

**How it showed.** `if (c[0] + c[1] + c[2] >= 2)` was never true, and `c[0] + 2 * c[1]` was always `c[0]`. With `uint[2] k`, `rx(2 * k * pi / 4)` wrapped before it met `pi`.

**Found by.** A tester of the second release.

**Cause.** A result had the width of its wider operand, and a literal had none.

**Fix.** A bool or a single bit is promoted before arithmetic or `<<`, and what is computed from it never wraps. Nor does arithmetic in a gate's argument, or with a literal that is wider than the other operand. Other integers wrap at their width, as documented.

**Test.** `TestArithmeticOnBitsDoesNotWrap`.

**Cost.** A circuit that used `+` on bits for their parity must use `^`, a cast, or an assignment to a bit.

**Found later.** Giving a loop's variable its type made `for uint i` wrap, so `-i * pi / 3` was silently wrong outside a gate's argument, and `[0:i-1]` was refused. A plain `int` or `uint` loop variable is a whole number again.
An assignment, an argument or a return still converted between bits and an angle by value, and is now refused as a cast is. And a literal that needs a signed type's top bit counts as wider than it. The same tests have these cases.
