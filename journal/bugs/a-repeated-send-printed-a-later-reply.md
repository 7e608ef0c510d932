# A repeated `send --reply` printed a later reply

**How it showed.** A job answered one message many times. Repeats of `reprise send --request-id ID --reply` printed 3, 5 and 7, where the first reply was 0.

**Found by.** A tester, on the running system.

**Cause.** A resumed session gets new replies while it still reads the old ones from the log, and the command printed whichever came first.

**Fix.** With a request id, the command reads the job's log from the message's delivery up to the reply that came, and prints the first in it (`Session.FirstReply`).

**Tests.** `TestARepeatedSendPrintsTheFirstOfManyReplies`, `TestTheFirstReplyIsSoughtNoFurtherBackThanItsMessage`.

**Cost.** With a request id, the reply is printed only once its epoch is verified, which takes two workers.

**What failed.** On paper, holding a resumed session's pushes until its logs are read: one that never repeats a message would hold them for ever.

At first the command read the whole log. A tester of that fix saw a first send to a busy job of 90 s time out, though its reply had come. It now looks back in growing steps until it meets the delivery.

A tester of that saw the same when a service replied directly, since the delivery is not in the service's log. It is now sought in the job's, and from there the command also reads the services that were called before the first reply.
