# Shots for a process that had ended left their command `ok`

**How it showed.** A window sent its results to two processes, one of which had ended. Of ten shots, every second one came, and the outcome was `ok`. Only the log showed the five rejections.

**Found by.** A tester, on the running system.

**Cause.** The cell [failed a command](a-session-is-not-told-of-lost-shots.md) at a shot for which it had no room, but not at one for which it had no receiver.

**Fix.** In semantics 3, such a shot fails its command with `no_such_process`, if the process that sent the command lives.

**Test.** `TestAShotForAProcessThatHasEndedFailsItsCommand`.

**Cost.** A program whose receiver ends on purpose in mid-stream now gets that error in place of the device's value.
