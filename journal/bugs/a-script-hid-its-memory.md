# A script held memory that its limit missed

**How it showed.** Under `--memory 128M`, a child whose main thread had ended held 600 MiB. Files of `memfd_create` were not counted either.

**Found by.** An independent tester (a model).

**Cause.** Only the main thread's status was read, and only files in folders were summed.

**Fix.** The runner reads a thread that lives, and adds the open files of `memfd_create`.

**Test.** `test_a_script_that_cannot_finish_fails_and_says_why` in `python/tests/test_runner_limits.py`.

**Cost and limits.** Pipes, sockets' buffers, System V segments and files that are no longer open are still not counted.
