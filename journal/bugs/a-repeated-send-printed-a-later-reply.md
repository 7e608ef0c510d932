# A repeated `send --reply` printed a later reply

**How it showed.** A job answered one message many times. Repeats of `reprise send --request-id ID --reply` printed 3, 5 and 7, where the first reply was 0.

**Found by.** A tester, on the running system.

**Cause.** A resumed session gets new replies while it still reads the old ones from the log, and the command printed whichever came first.

**Fix.** With a request id, the command reads the job's log up to the reply that came, and prints the first in it (`Session.FirstReply`).

**Test.** `TestARepeatedSendPrintsTheFirstOfManyReplies`.

**Cost.** With a request id, the reply is printed only once its epoch is verified.

**What failed.** On paper, holding a resumed session's pushes until its logs are read: one that never repeats a message would hold them for ever.
