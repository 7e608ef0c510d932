# A called service was not heard, and then an uncalled one was

**How it showed.** Ada's job passed her client's address to Bob's service, which replied straight to it. `reprise send --reply` timed out, though the reply was in the service's log.
After the first fix, a plain `Replies` stream got the replies of a service that the job linked to and never called.

**Found by.** Testers of the fix for [a repeated send's first reply](a-repeated-send-printed-a-later-reply.md), and of the first fix here, on the running system.

**Cause.** To keep [strangers](replies-from-a-strangers-job.md) out, nodes pushed no reply of another researcher's job that the session had not written to. The first fix had three parts. Go and Python each followed calls
through the logs. For any other stream the node followed links by name, which say who may be called and not who was.

**Fix.** The gateway alone decides [who is heard](../who-is-heard.md), from the stamps of calls in the journal.

**Tests.** `TestEveryKindOfClientHearsTheSameJobsAndNoOthers`, `TestASharedServicesDirectReplyReachesASession`, `TestAPlainStreamBringsTheRepliesOfServicesThatAnAskedJobLeadsTo`,
`test_a_linked_service_that_was_never_called_answers_no_question`.

**What failed.** Ending a plain stream with `failed_precondition` at such a reply. The released Python packages hide a stream's errors and still timed out, and whoever knew a session's address could end it.
Following links also cost a list of the user's jobs: with 1,200 linked jobs, a first answer took 0.17 to 0.22 s.
