# A resume overwrote an input that its job had updated

- **Found by.** An independent tester (a model), in the release that introduced the private copy.
- **Showed.** A job in `reprise-job-N` added rows to its input. `--in-place` first wrote the recorded one over it.
- **Cause.** The recorded files were unpacked whatever the folder had.
- **Fix.** Only free names are written. An input of a job that has run stays, and any other file that differs is set aside.
- **Test.** `test_a_resume_in_place_keeps_an_input_that_the_job_has_changed_in_its_own_folder`.
