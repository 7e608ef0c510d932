# A session replaced the shots that it could not read

**How it showed.** A provider streamed an unsigned 64-bit word with each shot. A tenth had the top bit set. The researcher got 1,000 shots and no error, and none of them had it.

**Found by.** A tester, on the running system.

**Cause.** The kits passed on any JSON, and a cell rejects a shot with a whole number from 2⁶³, or nested over 200 deep. The outcome was still good, so the session took more shots to make up the number.

**Fix.** Such a shot, or one that cannot be encoded, fails its command with its number and the cause, even if `run` ignores the error. No later shot is reported.

**Tests.** `TestAShotThatNoProgramCanReadFailsItsCommand`, `test_a_shot_that_no_program_can_read_is_not_replaced_by_another`.

**Cost and limits.** Each shot's text is scanned once more. A job of semantics 1 read such a number as a float, and now gets the error too. An agent that is written without the kits must make this check itself.

**Shots that a device leaves out** were made up for as well. They no longer are: the outcome or row has fewer, and Qiskit's sampler, whose arrays need all, fails (`test_shots_that_a_device_leaves_out_are_not_replaced`).
