# A session's usage counted its script's interruption

**How it showed.** A script that was killed inside an IBM `Session`, and resumed, was told of up to 30 s for each interruption in which it had held no device. A continuation was told as much for the pause after its last borrowed job.

**Found by.** Resuming and continuing programs that print `session.usage()`.

**Cause.** A session's usage includes the pauses between its jobs. The client took each from two times, and cut it only at the 30 s after which an idle session gives its device back. But an interrupted script gives it back at once, and a turn also ends.

**Fix.** Each outcome's time says when its window ends. A script also asks its job for the times in which it ran, and the answer is recorded like any other. A pause ends with the window, or with the stretch in which it began. Pauses among borrowed jobs count nothing.

The host could have answered from the record, but it knows nothing of an interruption within its own start, as when a laptop sleeps. The session's process could have, but it is gone once it is closed.

**Limit.** The pause after a job still counts if a fault revokes the idle window.

**Test.** `test_a_sessions_usage_leaves_out_the_interruptions_of_its_script`.
