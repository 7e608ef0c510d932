# A command can run again after a recovery or a restore (open)

**How it shows.** The journal goes back to before a command ran. Its job books and sends it again, and the log shows only the second run.

**Cause.** Only the journal knows what was announced, and `--accept-loss` or a restore gives up its end.

**State.** Open. Windows whose time has passed are not opened again while the clocks are right. A command that a job sends anew looks like any other, so only its provider could tell.

**Test.** `TestACommandOfAStretchThatWasLostDoesNotRunAgain`, expected to fail.
