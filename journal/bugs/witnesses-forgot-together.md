# Two witnesses of an absence could forget its end together

**How it showed.** An absent replica returned, committed with one other, and fell silent. If that other's machine was then restored from an image, with two workers on it, the lane lost those entries. So it did with one witness wiped and one rolled back.

**Found by.** Reading.

**Cause.** An absence took the first three witnesses, wherever they ran. And a wiped witness was taken for the one that may be stale.

**Fix.** Witnesses say where they run. An absence takes one from each machine, across zones, unless all are on one that has none or all of the remaining voters. A census excuses a worker that has forgotten the absence only if the other witnesses have not restarted.

**Tests.** `TestAMachinesImageCostsNoEntry`, `TestAWipedWitnessBesideARolledBackOneCostsNoEntry` and `TestAnAbsenceCanEndWithoutAnyOneZone`.

**Cost.** Beside a dead machine, three more cases need `cluster lost`: a restart, if all workers share one replica's machine; a power cut that also empties a witness's folder; and, on three machines, the dead one's return just as another fails.

**Limit.** Two machines' images [can still hide an end](../limits.md#the-end-of-an-absence). A wiped witness that a late message tells of the absence again counts as rolled back.
