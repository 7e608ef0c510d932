# Two tests needed an unbroken stream

**How it showed.** `TestAPlainStreamBringsTheRepliesOfServicesThatAnAskedJobLeadsTo` and `TestAServiceThatNoAskedJobHasCalledCannotReplyToASession`
failed with `unavailable` in 10 of 192 runs, with eight copies on four cores.

**Found by.** A tester, who ran new tests under load.

**Cause.** The tests were wrong. A node that hears of no epoch for 3 s ends its streams of replies, so that clients move to another. The tests read raw streams, and took that for a failure.

**Fix.** A scenario whose stream ends as `unavailable` starts over on a new cluster, up to eight times in all. Every check is kept, and one that fails in any attempt fails the test.
Reopening the stream would be weaker: replies are not stored, so an intruder's could pass unseen in the gap.

**Test.** Under the same load, 80 of 80 runs passed, two of them at the second attempt.
