# `why` found no input behind a decision

**How it showed.** It ended in an internal error for a member that was cancelled with its array, and for the word that a dodged device was back.

**Found by.** Independent testers (models).

**Cause.** It looked for a cancellation that names the member, and took any decision that it did not know for an order to finish.

**Fix.** It takes the array's cancellation too. Each kind of decision has a case, and an unknown one ends the chain.

**Test.** `test_a_large_array_is_cancelled_whole`, `TestWhyExplainsTheWordThatADodgedDeviceIsBack`.
