# A refused save interrupted its script

**How it showed.** A file past its owner's limit interrupted the job, where `save` should have raised. Only the resume got the refusal.

**Cause.** The host logged the refusal as the answer, and then returned the error as well.

**Fix.** It returns only the answer.

**Test.** `test_a_save_beyond_the_limit_raises_at_once`.
