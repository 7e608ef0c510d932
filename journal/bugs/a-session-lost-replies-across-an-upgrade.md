# A session lost replies across an upgrade

**How it showed.** A Go session that was opened at an earlier release missed up to six replies while the cluster was upgraded, with no error. No release had this.

**Found by.** `TestEachReleaseUpgradesAfterAStopUnderLoad`, and its twin for a crash.

**Cause.** An earlier release gives no [cursor](../replies.md), so the session's next stream began at the present.

**Fix.** Such a session sets `resume`, and goes on from the last `through_epoch`. It takes nothing from a second stream without a cursor, and ends with an error if no upgrade comes within its patience.
Python needs neither rule, since an earlier release refuses the new fields in JSON.

**Tests.** Those two, and `TestASessionOutlastsAnEarlierReleasesStreamOnlyThroughAnUpgrade`.
