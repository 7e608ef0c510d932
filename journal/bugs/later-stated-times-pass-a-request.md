# Stated times pass a request that is first in the queue

**How it showed.** A request for an hour was first, and likely to start in two hours. Another researcher then booked 48 windows of 10 ms, half an hour apart, and its start moved on by a day.

**Found by.** An independent tester (a model).

**Cause.** By reading, [only a request that has waited an hour](a-long-request-starved.md) stops the stated times of a booker with less use.

**Fix.** None yet.

**Test.** `TestTinyStatedWindowsPassNoRequestThatCameFirst`, marked as expected to fail.
