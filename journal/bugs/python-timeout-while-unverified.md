# A connection ignored its timeout while nothing was verified

- **Showed.** With one of two workers down, `ask(timeout=3)` took 33 s, raised `Unavailable`, and threw away the pushed reply.
- **Found by.** A tester of the second release, on the running system.
- **Cause.** A gap in the replies' numbers is filled from the log, and that read had no deadline.
- **Fix.** Reads and `Job.wait` carry the deadline. A wait for verification is cut into seconds, and pushes are kept until they are taken.
- **Test.** `test_a_timeout_holds_while_nothing_is_verified_and_the_reply_is_kept`.
- **Cost and limits.** A timeout can be passed by about a second, or by five if a node falls silent. A reply behind one that may be lost waits for
  verification. Sending is bounded by `retry_for`, not by the timeout.
- **Also.** A reply that followed another client's waited for verification, since a part numbers all its replies together. A push now says how many
  replies just before it were for other addresses, and connections and sessions pass over those. `test_a_reply_that_follows_anothers_comes_while_nothing_is_verified`.
  After a timeout, an earlier address of the same connection may be among the others, so `ask` takes its answer ahead and `receive` keeps to the log's order.
  `test_a_question_that_follows_a_timeout_is_answered_while_nothing_is_verified`. A session that was attached wants every client's replies, and reads the log.
