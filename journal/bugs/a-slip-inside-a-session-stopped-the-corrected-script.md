# A slip inside a session stopped the corrected script

**How it showed.** A script failed inside `with session`. The corrected one matched every command, and its rerun was then stopped: "recorded: cancel, asked: close". A new error in the block was hidden in the same way.

**Found by.** An independent tester (a model).

**Cause.** An exception that leaves the block cancels the session's commands. A changed script could differ from its record only in what it computed.

**Fix.** Nor does a close or a cancel stop it, as neither needs a recorded answer.

**Test.** `test_a_slip_inside_a_session_is_corrected_on_the_record`.

**What is left.** If the old script caught the exception and went on, its later requests lie one place further, so the rerun stops at the next of those.
