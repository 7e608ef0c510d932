# A refused send changed a connection's origin

**How it showed.** After one refused send, a program saw the same connection under another `origin`, and lost its state. This was never released.

**Found by.** An independent tester (a model).

**Cause.** A sender began a new session whenever a refused message had had a number.

**Fix.** It does so only if an attempt [may have been saved](a-send-took-the-number-of-a-saved-one.md).

**Test.** `test_a_plain_refusal_leaves_a_sender_its_address`.
