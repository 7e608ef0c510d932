# A Qiskit loop ran with other angles than it was given

**How it showed.** `mcp(0.3 * i)` in a `for_loop` ran with `0.09 * i`, as did every gate that is not standard. `rx((pi/2)**i)` ran as `pi/2**i`, and `3/-(i*i)` as `3/-i*i`. All reported success.

**Found by.** A tester, on the running system.

**Cause.** Qiskit's exporter writes such a gate's expression into its definition and again into its call. It also drops the brackets of some powers and divisors.

**Fix.** A loop whose variable goes into such a gate, a power, or a quotient by anything but a whole number is written out pass by pass, with the angles that Qiskit computes. Each pass is a loop of its own, so `continue` ends it, and a counter carries `break` outward.

A tester of this fix found two circuits that it broke. A provider's backend takes no variables, so passes that only `break` now share one loop, without a counter.
And Qiskit's `2**i` overflows at 64, so `c * 2**i` and `c / 2**i`, which are printed well, stay in their loop.

**Tests.** `test_a_backend_breaks_out_of_a_loop_that_is_written_out`, `test_a_long_loop_of_halved_angles_runs`, `test_a_loop_is_undone_by_the_inverses_of_its_passes`, `test_a_loop_that_is_written_out_still_breaks_and_continues`, `test_a_loop_too_long_to_write_out_is_refused`. Of 1,691 generated expressions, none now runs wrongly; 85 did.

**Cost.** Such a loop's text grows with its passes, and can meet the size limit of a command. Other powers of whole numbers wrap at 64 bits, as they do in Qiskit.
