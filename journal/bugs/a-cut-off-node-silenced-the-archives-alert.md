# A node that was cut off silenced the archive's alert

**How it showed.** A journal node was cut off from the others, but was still scraped. When the store then took no uploads, the replicas reported lags of 55, 55 and 0 s, and `RepriseArchiveBehind` never fired.

**Found by.** An independent tester (a model), on real processes.

**Cause.** The alert takes the least lag, as any replica may have archived the lane. The node measured against a time that had stopped, and had archived its own stale log as a tail, so it reported 0.

**Fix.** A replica reports no lag while its node hears of no epochs, nor while a tail has all of its log. In neither case can it tell whether the lane has gone on. The rule is unchanged: the greatest lag would fire for every node that is catching up.

**Test.** `TestALaneLagsUntilASegmentOrATailHasItsEntries` covers the tail. The stopped time was tried by hand.

**Cost.** While lane 0 has no majority, no lag is reported. Other alerts fire then.
