# A simulator computed on after its provider had gone

- **Showed.** With its keeper killed, a worker in an endless circuit ran on for ever. So did programs that a killed worker had started.
- **Found by.** An earlier review, test or check. Which is not on record.
- **Cause.** Only the keeper killed the worker, and only that one process.
- **Fix.** A worker leads a process group, which the keeper kills, or the provider if the keeper is gone. Linux itself ends the group when a pipe from the keeper closes.
- **Test.** `python/tests/test_isolation.py`, such as `test_nothing_of_a_simulator_outlives_its_provider`.
- **Cost and limits.** On other systems, a busy worker runs on if the provider and the keeper are killed at the same moment.
