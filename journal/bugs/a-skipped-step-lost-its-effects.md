# A skipped step lost its result, batches and exception

- **Found by.** An independent tester (a model), on a running cluster.
- **Showed.** A resumed job lacked the result that a step had set, and the step's batches. A step that had raised once, or emitted a timing before the crash, stopped the resume.
- **Cause.** The first three were not in the record. An unfinished step was held to its emitted values.
- **Fix.** A result that is set outside the main strand is an entry, the host lists batches, and exceptions are saved. A step may emit other values.
- **Test.** `test_script_steps.py`.
