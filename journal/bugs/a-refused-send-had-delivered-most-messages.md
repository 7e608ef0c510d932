# A refused `send_all` had delivered most of its messages

**How it showed.** A list that ended in 2⁶⁴ was refused after 7,952 of its messages were saved. The mended list delivered those again.

**Found by.** An independent tester (a model).

**Cause.** The cluster judges one request at a time.

**Fix.** The client checks all numbers before the first request. Any other refusal in the middle says how many messages are saved.

**Test.** `test_a_send_of_many_requests_is_refused_whole_or_says_how_far_it_got`.

**Cost.** Each message is searched for long numbers once more.
