# Replies from a stranger's job

**How it showed.** A program that worked out a session's address could put replies into another researcher's stream.

**Found by.** A tester of the second release.

**Cause.** Replies were passed on by address alone.

**Fix.** A stream passes on only the replies of jobs that its session [hears](../who-is-heard.md). Checking that the user may see the job was not enough, since anyone can share a job with anyone.

**Tests.** `TestOnlyJobsThatASessionHasWrittenToCanReplyToIt`.

**Cost.** A job's first reply waits one commit longer at a node that did not take the message.
