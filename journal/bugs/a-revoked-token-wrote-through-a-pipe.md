# A revoked token wrote through a pipe

**How it showed.** An operator who had stopped reading a [pipe](../pipes.md)'s answers could still get messages saved after the token was revoked. No release had this.

**Found by.** Reading. In the test, the node took 40,000 requests in the second after the revocation, and the job got the message.

**Cause.** Only the writer of answers ended the pipe, and it was stuck in a write. Each call began with a context that had ended, and its offer sometimes left before the call withdrew it.

**Fix.** The reader checks the pipe's context before it starts any call.

**Test.** `TestAPipeThatIsNotReadTakesNoCallOnceItsTokenIsRevoked`.
