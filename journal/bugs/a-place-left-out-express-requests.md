# A place in the queue left out express requests

**How it showed.** A request could be told that it was first, while short ones of a heavier project went before it.

**Found by.** An independent tester (a model), by reading.

**Cause.** The estimate looked only at projects that had used less.

**Fix.** From semantics 5, the place counts them. The likely start, which is not logged, adds their time under any semantics.

**Test.** `TestAheadCountsTheExpressRequestsOfAHeavierProject`.

**What is left.** The place still counts requests that wait for quota. It comes from sums over the queue, which knows no quota, and is logged.
