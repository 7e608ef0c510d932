# A skipped step deleted files behind a link

- **Found by.** An independent tester (a model), in the release that introduced the private copy.
- **Showed.** A step had replaced a link to raw data by a folder. Skipping it deleted the raw data.
- **Cause.** The step's new names were cleared before the link was, and so through it.
- **Fix.** Nothing behind a link is cleared or written. The step runs again unless it also replaces that link. Removing a job's recorded files from its own folder had the same mistake.
- **Test.** `test_a_skipped_step_removes_nothing_behind_a_link` and `TestARecordedFileIsNotRemovedThroughALink`.
