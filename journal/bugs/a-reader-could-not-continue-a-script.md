# A reader could not continue a project's script

- **Showed.** `rerun --continue` of a shared script was refused if the reader was no member of the project that had paid for it.
- **Found by.** An independent tester (a model).
- **Cause.** The continuation always named that project.
- **Fix.** For another's job, it does so only if the caller may use that quota.
- **Test.** `test_a_reader_outside_a_jobs_project_can_continue_it`.
