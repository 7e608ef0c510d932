# Racing tasks stopped a resume

- **Found by.** An independent tester (a model), on a running cluster.
- **Showed.** Callbacks came in another order. Tasks of `asyncio`, workers with their own sessions, and a slow background thread differed from their record.
- **Cause.** Their order or names followed timing.
- **Fix.** Callbacks run in the recorded order, each task names its own work, and workers' sessions that were opened alike stand for each other. A thread waits for another in proportion to the time that it took.
- **Test.** `test_script_repeats.py`.
- **Limit.** A script's own threads that share a queue of commands still stop a resume, as the manual says.
