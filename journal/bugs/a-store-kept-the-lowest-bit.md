# A register that was stored in a bit kept its lowest bit

**How it showed.** In Qiskit, `store(flag[0], syndrome)` says whether the syndrome is zero. With `0b10` it stored 0.

**Found by.** A tester, on the running system.

**Cause.** The exporter leaves out Qiskit's implicit cast to `Bool`, and OpenQASM's assignment cuts the value to fit.

**Fix.** The cast is written out.

**Test.** `test_a_register_stored_in_a_bit_says_whether_it_is_zero`. None of 5,000 generated expressions now gives a wrong value; 239 of 6,000 did.

**Cost.** None.
