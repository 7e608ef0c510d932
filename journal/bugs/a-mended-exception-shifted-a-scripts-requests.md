# A mended exception shifted a script's requests

**How it showed.** A script caught an exception from a `with session` block, and went on. The rerun of the corrected script stopped at its next request.

**Found by.** A model, by reading the fix for a script that died in such a block.

**Cause.** The exception put a cancel before the session's close, so every later request lay one place further on in the record.

**Fix.** Where a changed script closes a session that the record cancels, or the reverse, the host tells it to move its count of requests by one.

**Test.** `test_a_slip_that_a_script_got_over_is_corrected_on_the_record`

**Cost and limits.** A continuation does not shift. It stops borrowing there, and measures the rest again.
