# A Qiskit block read the outer register of the same name

**How it showed.** A loop's body that tested its own register `c`, placed on the bits of `d`, tested the circuit's `c`. With another name, the backend raised a bare `KeyError`.

**Found by.** A tester, on the running system.

**Cause.** Qiskit's exporter maps a block's bits, but looks its registers up by name.

**Fix.** A block that uses a register which is not the circuit's own, on the same bits, is refused by name.

**What failed.** Reading such a register bit by bit gave the right answer here, but a wrong one after `compose` on other bits, which maps the conditions of nested blocks and not their bits. The two cannot be told apart afterwards.

**Test.** `test_a_block_uses_no_other_register_for_its_own`.

**Cost.** None: every circuit that is now refused failed or read other bits.
