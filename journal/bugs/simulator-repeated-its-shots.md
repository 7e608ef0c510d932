# An isolated simulator repeated its shots

- **Showed.** After its process was replaced, `BasicSimulator` gave the same "random" shots as the process before.
- **Found by.** An earlier review, test or check. Which is not on record.
- **Cause.** It draws its seeds from NumPy's global generator, and every worker inherited one state of that from the keeper.
- **Fix.** Each worker seeds it afresh.
- **Test.** `test_a_simulator_whose_process_was_replaced_repeats_no_shots`.
- **Cost and limits.** A generator that the device itself made before `serve` still starts again in each worker. Make it in `run`.
