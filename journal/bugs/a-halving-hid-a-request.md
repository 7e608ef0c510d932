# A halving of use hid a request

**Seen.** On day 21 of [a long season](../measuring-fairness.md), two jobs outside a fault's scope ran differently in the first containment test. From the checkpoint, the grids with and without the fault agreed.
So it was the live grid that differed, and a replay from that checkpoint would have diverged. No release had this.

**Cause.** Every two days all use is halved, which can make a waiting request express. Each project's count of express requests was brought up to date before its members' were. The search for express requests
then passed over the project, and the search for the others passed over the request. Loading a checkpoint counts afresh, and so found it.

**Fix.** Projects are counted again after their members. `TestARequestThatAHalvingMakesExpressIsStillServed` failed before.
