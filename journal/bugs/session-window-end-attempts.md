# Long circuits failed on a healthy, idle device

- **Showed.** Of 12 commands that each needed 1.2 windows, three failed with `window_ended`.
- **Found by.** A tester of the second release.
- **Cause.** Pieces keep their order, so the same command met the end of every window, and each counted as one of its three attempts.
- **Fix.** A window's end counts only against a command before which nothing finished in that window.
- **Test.** `test_the_command_that_meets_each_windows_end_is_not_given_up`.
