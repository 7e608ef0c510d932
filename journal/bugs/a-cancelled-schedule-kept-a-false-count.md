# A cancelled schedule kept a false count

**How it showed.** It was cancelled while a member ran, and said "1 running" for good.

**Found by.** An independent tester (a model).

**Cause.** Only an open plan heard of its members' ends.

**Fix.** From semantics 5, the grid keeps an ended schedule, and its counts, until its last member has ended.

**Test.** `TestACancelledScheduleCountsItsLastMember`.
