# Shots for a process that had ended left their command `ok`

**How it showed.** A window sent its results to two processes, one of which had ended. Of ten shots, every second one came, and the outcome was `ok`. Only the log showed the five rejections.

**Found by.** A tester, on the running system.

**Cause.** The cell [failed a command](a-session-is-not-told-of-lost-shots.md) at a shot for which it had no room, but not at one for which it had no receiver.

**Fix.** In semantics 3, such a shot fails its command with `no_such_process`, if the process that sent the command lives.

**Test.** `TestAShotForAProcessThatHasEndedFailsItsCommand`.

**What the fix broke.** A tester of the fix found that it also struck borrowed shots. A receiver whose own commands are borrowed ends sooner, so an unchanged continuation got `no_such_process` for a command that had been `ok`.
A borrowed command now ends as it did in the rerun (`TestAContinuationsStreamEndsAsItDidThoughItsReceiverHasEnded`).
The rerun of a changed program that lost a shot said that the command had "no recorded outcome". It still stops there, but names the error (`TestARerunSaysThatAChangedProgramLosesAShot`).

**Shots that wait.** In semantics 5, a process that ends with shots in its mailbox fails their command too (`TestAShotThatWaitsForAProcessAsItEndsFailsItsCommand`).
If the device's outcome has come already, it stands: every shot had reached the job, and the log shows those that it left.

**Cost.** A program whose receiver ends on purpose in mid-stream now gets that error in place of the device's value.
