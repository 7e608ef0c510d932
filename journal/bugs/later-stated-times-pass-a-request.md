# Stated times pass a request that is first in the queue

**How it showed.** A request for an hour was first, and likely to start in two hours. Another researcher then booked 48 windows of 10 ms, half an hour apart, and its start moved on by a day.

**Found by.** An independent tester (a model).

**Cause.** [Only a request that has waited an hour](a-long-request-starved.md) stops the stated times of a booker with less use.

**Fix.** From semantics 5, a stated time counts against its booker as long as the request that it would pass, up to an hour.

**Test.** `TestTinyStatedWindowsPassNoRequestThatCameFirst`.

**Limit.** In its first hour, a request can still be passed if its researcher has used an hour more than the booker. Counting more would let a heavy user's request for a week close that week. `TestTinyStatedWindowsPassNoHeavyUsersRequestForADay` is expected to fail.
