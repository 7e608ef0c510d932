# An idle pool stopped a resume

- **Found by.** An independent tester (a model), before any release.
- **Showed.** A script kept a pool open, and its steps wrote a file and returned their running time. Every resume computed them again, and stopped at the first emitted time. The last release skipped them.
- **Cause.** Any live process counted as another writer, even Python's resource tracker, and so did a pool's threads that had worked for the step itself.
- **Fix.** Processes are judged as threads are, by their processor time. A pool's workers do not count if no pool has a task when the step begins or ends, since only the step can then have given them any.
- **Test.** `test_a_step_whose_tasks_write_in_a_lasting_pool_is_skipped` and `test_a_step_beside_an_idle_program_is_skipped`. `test_what_began_before_a_step_and_writes_beside_it_is_not_the_steps` guards the other side.
- **Cost and limits.** Callbacks and initializers can run without a task, so a script that has either gets no such exception. Nor does a library's own pool or busy thread.
