# A slow twin cost a job every short window

[The gate](../gate.md) has since replaced the mechanism in which this bug lay.

**How it showed.** One worker added 200 ms to all that it sent. That is too little to have it replaced, and just under the time for which a command
[waits for the twin](../wrong-copies.md#what-it-has-already-said). So every command of its shards came 200 ms late for as long as it was slow, and most windows of 150 ms ended before theirs arrived.
No release had this.

**Found by.** An earlier review, test or check. Which is not on record.

**Cause.** The bound was on each wait, and nothing bounded how often a copy waited.

**Fix.** The lane's leader times each pair of claims. A copy that has been over 50 ms late three times in a row is tardy, and commands do not wait for it until it is prompt again.
Waits that overlap count once, so a single pause changes nothing. Ends and failures still wait, and nothing leaves during a dispute.
Judging by the worker's round trip would have missed a copy that is late for another reason, such as a slow feed.

**Test.** `TestASlowTwinCostsOnlyAFewShortWindows`, `TestOnlyWaitsOneAfterAnotherMakeATwinTardy` and `TestHowLongACopyWaitsForItsTwin`.

**Cost.** The first three commands still wait. While a twin is tardy, a wrong command from the other copy can run; the audit then ends and marks its job.
