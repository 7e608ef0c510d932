# A cancellation crawled in a quiet cluster

**How it showed.** A job with 262,144 windows stayed `cancelling` for 60 to 111 s. Beside other traffic it took 3 s.

**Found by.** An independent tester (a model).

**Cause.** The grid frees 1,024 windows in an epoch. That tells no cell, so no lane counted as busy, and epochs lasted half a second.

**Fix.** While its grid has steps left, the control lane's leader keeps epochs short. That also covers an outage that goes through a long calendar. The grid's other paced work starts or answers cells, which keeps them short by itself.
The length of an epoch is no decision, so nothing is versioned.

**Test.** `TestACancellationOfManyWindowsIsQuickInAQuietCluster`. The tester's job now ends in 3 s.

**Cost.** None.
