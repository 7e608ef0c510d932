# A Go session missed the direct replies of another researcher's service

**How it showed.** Ada's job passed her client's address to Bob's service, which is shared with her, and replied straight to it. `reprise send --reply` timed out, though the reply was in the service's log.
The last release prints it.

**Found by.** A tester of the fix for [a repeated send's first reply](a-repeated-send-printed-a-later-reply.md), on the running system.

**Cause.** Unless semantics 1 is in force, this release's nodes [push no reply](python-reply-from-another-part.md) of another researcher's job that the session has not written to. A Go session read the logs only while none of its streams was whole.

**Fix.** A node still pushes no such reply to a Go session. If the job is a service that the caller may see, and the stream has set `tell_withheld`, the node names the job and the epoch. The session then follows the calls in its asked jobs' logs,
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

## Earlier clients

**How it showed.** They do not set `tell_withheld`, and so missed such a reply. On the running system, a Go session of either release got 0 of 50 with no error, and their `reprise send --reply` and Python's `ask` timed out.
All of them get it from a cluster of the second release.

**Fix.** For a stream without that field, the node follows links, which the grid knows, and not calls, which only the logs do. It pushes a shared service's replies once it finds a job that the session has written to, and from which links
lead to that service. So [a stranger still cannot reply](replies-from-a-strangers-job.md). Both releases' Go sessions now get 50 of 50, and their commands and Python packages get the reply too.

| For them | Verdict |
|---|---|
| End their stream with `failed_precondition` | Tried. Go sessions and `reprise send` gave that error, but the released Python packages hide a stream's errors, and still timed out. And a service that was never called ended the stream too, so whoever knows a session's address could end it. |
| End it with `unavailable` | They open it again, and at most read the logs of the jobs that they asked. |
| Let the node follow the calls | Not built. It would be a second copy of the clients' search, and the stream would wait for logs, which one worker never verifies. |

**Test.** `TestAPlainStreamBringsTheRepliesOfServicesThatAnAskedJobLeadsTo`.

A tester of this fix had today's Python `ask` return the reply of a service that was never called, and of a stranger's that had once held the name. That package reads the logs, so it now sets `tell_withheld`,
and leaves it out for a node that refuses it: `test_a_linked_service_that_was_never_called_answers_no_question`. It again finds such a direct reply only after a silence.

**Cost.** On such a stream, a linked service can reply although it was never called. Each stream's first reply from a service waits for a list of the user's jobs, and a commit for each job that is tried.
With 1,200 linked jobs, a new connection's first answer on such a stream took 0.17 to 0.22 s, and with one 0.02 to 0.2 s (three connections each, on four cores). A service that knows the address and is not linked makes the node repeat that for each batch of its replies.

**Limits.** A service that is not shared with the user is still not heard, by any client, nor is one that is reached only through such a one. Its log is closed, so a reply that was not pushed could never be made up for.
The search finds no job that the grid has forgotten, which it does 10 s to 10 minutes after the job's end. Links are matched by name, so a replaced service that still runs passes for a successor that the user may not see, even another owner's that took the name once it was free.

**Still open.** So on a stream without `tell_withheld`, a service that was never called can reply. Only the logs show calls, and the table above says why a node does not read them.
`TestAPlainStreamBringsNoReplyOfAServiceThatWasNeverCalled` is expected to fail.
