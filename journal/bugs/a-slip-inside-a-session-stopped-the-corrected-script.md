# A slip inside a session stopped the corrected script

**How it showed.** A script failed inside `with session`. The corrected one matched every command, and its rerun was then stopped: "recorded: cancel, asked: close". A new error in the block was hidden in the same way.

**Found by.** An independent tester (a model).

**Cause.** An exception that leaves the block cancels the session's commands. A changed script could differ from its record only in what it computed.

**Fix.** Nor does a close or a cancel stop it, as neither needs a recorded answer.

**The first fix went too far.** A second tester (a model) showed a corrected script that closed its session, was given the 40 outcomes that the old exception had cancelled, and succeeded with a wrong result. A close now stops the rerun if anything in that session was cancelled. A changed continuation had long borrowed such cancellations too, and now runs those commands.

**Test.** `test_a_slip_inside_a_session_is_corrected_on_the_record`, `TestAChangedScriptIsGivenNoCancellationThatItDidNotMake`.

**What is left.** If the old script caught the exception and went on, its later requests lie one place further, so the rerun stops at the next of those.
