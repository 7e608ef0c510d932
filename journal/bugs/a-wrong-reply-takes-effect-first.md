# A wrong reply or message takes effect before it is found

**This is open.**

**How it shows.** A client gets the reply of a copy with bad memory, or a service gets its call. The fault and the jobs' marks come about half a second later.
If the node that relayed a wrong reply or command stops within that time, and the copy dies before it is compared, no fault comes at all.

**Cause.** Replies, and crossings other than a cell's end or failure, do not wait for the twin, because a slow worker would then [stall every route](../wrong-copies.md#letting-everything-wait-lost). A relay's receipts are in its memory alone.
If no copy remembers an unbalanced epoch, the jobs of its stamps are put in a fault's scope, but are neither marked nor ended.
A new leader cannot tell which copies were right in epochs that were already verified. If it asks a wrong one, that may deny a right send, whose job is then
marked and ended in the fault's scope, or vouch for its own wrong reply or command.

**Test.** `TestRepliesAndCallsWaitForTheTwin`, `TestAWrongReplyIsAFaultThoughItsRelayDiesToo`, `TestAWrongStampIsFoundThoughNoCopyRemembersItsEpoch` and
`TestANewLeaderAsksNoWrongCopy`, all expected to fail.
