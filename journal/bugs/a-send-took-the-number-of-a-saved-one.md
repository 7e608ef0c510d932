# A send took the number of a saved one

**How it showed.** A job was unshared while a send to it was being saved. The send raised `not_found`, but arrived. Once the job was shared again, the next send was confirmed and dropped as a repeat. This was never released.

**Found by.** An independent tester (a model).

**Cause.** A node gave `not_found` or `unauthenticated` to a send that it had already offered to the lane, and the Python client took those for sure refusals.

**Fix.** The node answers `unavailable` then. The client uses a number again only after refusals that precede any save, also on an older node. Go's sessions give a number in doubt to no other message.

**Test.** `TestASavedSendThatIsCutOffIsNotCalledRefused` and `test_a_send_that_was_saved_and_then_refused_keeps_its_number`.

**Cost.** After any other refusal, such as those two, programs see the connection under another `origin`.
