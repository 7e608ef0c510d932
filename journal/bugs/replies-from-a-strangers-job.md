# Replies from a stranger's job

**How it showed.** A program that worked out a session's address could put replies into another researcher's stream.

**Found by.** A tester of the second release.

**Cause.** Replies were passed on by address alone.

**Fix.** A stream passes on the replies of its user's own jobs, and of those that the session has written to. Checking that the user may see the job was not enough, since anyone can share a job with anyone. The gateway asks the lane with an offer that can only be a repeat or a gap, which earlier releases answer too.

**Tests.** `TestOnlyJobsThatASessionHasWrittenToCanReplyToIt`.

**Cost.** The first reply from another's job waits one commit longer. Under semantics 1, where lanes forget sessions, any job that the user may see can reply.
