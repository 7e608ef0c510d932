# A lane that returned caught up slowly, and was given jobs meanwhile

**How it showed.** A lane returned after 350,000 epochs, which is an hour at the default. It took 2,560 markers a second on idle cores, and was still behind after two and a half minutes. Half of all new jobs went to it meanwhile, and waited.

**Found by.** Our own trial of a [long outage](../long-outages.md).

**Cause.** A grid's host sends 512 markers ahead, and the lane asked for more only every 200 ms. New jobs passed over a lane only while it sent no reports.

**Fix.** The lane asks again whenever it has taken 256, and committed those before. New jobs also pass over a lane that lacks over 1,024 markers.

**Test.** `TestALaneThatReturnsCatchesUpSoonAndGetsNoJobMeanwhile`.

**Cost.** None in a sound cluster, whose lanes are never that far behind.
