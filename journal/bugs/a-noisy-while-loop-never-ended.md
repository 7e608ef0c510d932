# A noisy while loop never ended

**How it showed.** A loop that repeats until it measures 1 held `aer/q0` for its whole turn, and hung a fake backend for good, once it had a few hundred shots.

**Found by.** An independent tester (a model).

**Cause.** Aer draws which branch of an error applies once for a shot. So in about 0.6% of shots, the error that stands for a false readout reset the qubit in every round.

**Fix.** Inside a while loop, each error is given as a channel, which Aer applies anew each time. Elsewhere the quicker form stays.

The test then met a second fault, which the tester had listed as a lead. Aer drops what follows a circuit's last measurement, and so refused one that ends in a block: "Invalid jump destination". A circuit with blocks now ends by measuring into a spare bit.

**Test.** `test_each_round_of_a_while_loop_has_errors_of_its_own`. Without the channels it does not end, and without the spare bit Aer refuses it.
