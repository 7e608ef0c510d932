# A resume's copy failed its job for good

- **Found by.** An independent tester (a model), in the release that introduced the private copy.
- **Showed.** The copy filled a disk that an unbroken run fits. `os.chown` to the lab's group failed under bubblewrap.
- **Cause.** The script's exception counted as its own. A user namespace has only the user's first group.
- **Fix.** A full disk or a busy mount under a copy interrupts the job. The command changes a group for Python; another program, such as `chgrp`, still cannot.
- **Test.** `test_a_script_that_meets_a_full_disk_in_a_copy_does_not_end_its_job`. The change of group needs a second user, and has no test in the project.
