# Only the first failed question was repeated

**How it showed.** Two `ask`s raised the same `Unavailable`. One was later delivered, and the other was not.

**Found by.** An independent tester (a model).

**Cause.** The second needed a new address, and taking one first had to save the earlier question.

**Fix.** A new sender inherits what the earlier ones owe, and saves that once its own messages are owed too.

**Test.** `test_every_send_but_a_refused_one_is_saved_whole_once_and_in_order`.
