# Devices guessed at four kinds of mistaken program

**How it showed.** On four qubits, `x q[-6:1];` flipped all and `x q[0:-5];` none. `bit[2] c = "101";` dropped a bit. An analog program with `"k": 0.5, "K": 5` ran with 5, and a pair that was listed twice had twice its strength.

**Found by.** A tester, on the running system.

**Cause.** A slice's negative end was counted from the back twice, and the ends of an empty slice were never checked. Bits were stored like an integer, which wraps. Go's JSON matches keys whatever their case. Nothing looked for a repeated pair.

**Fix.** Each is refused by name.

- A slice may not have an end before the register's front, nor be empty with an end more than one place past its back. `q[4:3]` and `q[0:3:4]` stay, as they meant what they did.
- Bits that are declared, assigned, passed or returned may not be longer than the bits that take them. That holds for a literal, a register, a slice, a subroutine's result, and `~`, `&`, `|` and `^` of them.
  A constant's leading zeros do not count. Integers wrap as before, and so does a cast.
- One key may not have two spellings. `"K"` alone still means `k`.
- A pair may not be listed twice, in either order.

**Tests.** `TestASliceDoesNotGoRoundItsRegister`, `TestBitsThatDoNotFitAreRefused` and `TestWhatAProgramGivesTwiceIsRefused`.

**Cost.** A program that relied on a repeated pair must add the strengths itself, and one that cut a register short by storing it needs a slice or a cast. An analog program is read twice.
Replays do not change, since a device's answers are journaled.
