# `ask` was blamed for an earlier question that had got a spare reply

**How it showed.** A job replied twice to one question. The next was rejected, and returned the spare reply. A third was delivered, but raised the second's rejection, in 3 runs of 20.

**Found by.** The author of the fix for [another message's rejection](ask-blamed-for-another-rejection.md). A tester showed it on the running system.

**Cause.** Answered questions share epochs, and a rejection names only a sender and a tag. The log cannot tell which of two in one epoch it is for.

**Fix.** A question that a job may well reject, since it has over 4 KiB or 100 lists and dicts, shares no epoch with another. A smaller one is rejected only by a mailbox that is all but full. If such a rejection lies in a shared epoch, the error says that it may be another's.

**Test.** `test_ask_is_not_blamed_for_one_that_took_a_reply_of_its_own_epoch` and `test_a_rejection_in_an_epoch_that_questions_share_is_not_called_this_ones`.

**Cost.** Such questions follow each other at one an epoch: 10 ms against 3.6, over 300 of 5,000 bytes. Short ones take as long as before. An epoch for every question would have slowed them all.
