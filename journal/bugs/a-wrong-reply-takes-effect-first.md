# A wrong reply, message or command took effect before it was found

**How it showed.** A client got the reply of a copy with bad memory, or a service got its call, though the twin was at work. The fault and the jobs' marks came about half a second later.

**Found by.** The author of the audit of wrong sends, while measuring what waiting would cost.

**Cause.** Replies, and crossings other than a cell's end or failure, did not wait for the twin, because a slow worker then [stalled every route](../wrong-copies.md#letting-everything-wait).

**First fix.** Under semantics 3 they waited for a second worker's claim, but not for a twin that was late or gone. That raised a route's p99 from 18 to 25 ms, and to 169 ms as a worker fell slow.
It left two holes. Bad memory in one worker took effect whenever the other was late. And the copy itself did the waiting, so a queued command of a compared epoch skipped it: one flipped bit reached an agent beside a healthy twin.

**Fix.** The receiver checks. A lane's leader passes only bytes that two workers vouch for, with no timeout, and a third copy hides a late one. See [the gate](../gate.md).

**Tests.** `TestNothingThatOneCopyDoesWrongTakesEffect`, `TestAGateThatPassesOnOneWordIsNoticed` and `TestOnlyWhatTwoWorkersVouchForPassesAndInOrder`.
