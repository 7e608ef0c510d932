# `ask` returned the answer to the question before

- **Showed.** After one timeout, every later `ask` was one answer behind.
- **Found by.** A tester of the second release.
- **Cause.** `ask` returned the next reply, whatever it answered.
- **Fix.** After a question is abandoned, the connection takes a new address, and `ask` takes only replies to that. The late answer is left
  for `receive`. Threads ask one at a time.
- **Test.** `test_a_question_that_timed_out_does_not_answer_the_next`.
- **Cost and limits.** The program sees a new `sender` and `origin` from then on. Skipping one reply was rejected: it would swallow the
  right answer if the first question never gets one.
