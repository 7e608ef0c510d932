# A Go session missed the direct replies of another researcher's service

**How it showed.** Ada's job passed her client's address to Bob's service, which is shared with her, and replied straight to it. `reprise send --reply` timed out, though the reply was in the service's log.
The last release prints it.

**Found by.** A tester of the fix for [a repeated send's first reply](a-repeated-send-printed-a-later-reply.md), on the running system.

**Cause.** Unless semantics 1 is in force, this release's nodes [push no reply](python-reply-from-another-part.md) of another researcher's job that the session has not written to. A Go session read the logs only while none of its streams was whole.

**Fix.** A node still pushes no such reply. If the job is a service that the caller may see, and the stream has set `tell_withheld`, the node names the job and the epoch. The session then follows the calls in its asked jobs' logs,
and reads the reply from the service's log only if they lead there. To be shared, or linked and never called, is not enough. Until it has read them, the session takes no stream's word for those epochs.

| Option | Verdict |
|---|---|
| Push the replies of every shared service | Anyone can share a service with anyone, and name any address |
| Let the node find the caller | It does not know which jobs a session has asked, and the stream would wait for logs |
| Read services' logs at each silence, as Python does | Every session with a linked job would pay |
| Tell every stream | A program that expects replies in each later response could be broken by any researcher, so a stream asks for it |

**Tests.** `TestASharedServicesDirectReplyReachesASession`, `TestAServiceThatNoAskedJobHasCalledCannotReplyToASession`, `TestAWithheldReplyComesThoughTheStreamHasPassedItsEpoch`, `TestASessionEndsIfAWithheldReplyCannotBeRead`.

**Cost.** Two new fields in the API. Such a reply waits until its epoch is verified, which takes two workers. A service that knows a session's address and was never called can make it search its asked jobs' logs, with a second's pause after each search.
A service that is reached only through one which the caller may not see is not heard, as in Python, since nothing shows that it was called.

**Earlier clients.** They do not set `tell_withheld`, and so miss such a reply. On the running system, a Go session of either release got 0 of 50 with no error, and their `reprise send --reply` and Python's `ask` timed out.
All of them get it from a cluster of the second release. No released page passes an `origin` out of its job: there a service answers its caller, which still works. The gain is that [no stranger can reply](replies-from-a-strangers-job.md).

| For them | Verdict |
|---|---|
| End their stream with `failed_precondition` | Tried. Go sessions and `reprise send` gave that error, but the released Python packages hide a stream's errors, and still timed out. And a service that was never called ended the stream too, so whoever knows a session's address could end it. |
| End it with `unavailable` | They open it again, and at most read the logs of the jobs that they asked. |
| Let the node follow the calls, for them alone | Not built. It would be a second copy of the clients' search, kept only so that old programs run, and a stranger could make a node do it. |
