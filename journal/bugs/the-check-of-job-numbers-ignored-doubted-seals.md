# The check of job numbers ignored doubted seals

**How it showed.** Seed 96664 reported a skipped job number, once a change to feeds had given it another course. So did seeds 2701101355106 and 2701101355463 at the release 00ee13eb, in 3,000 that an independent tester (a model) ran.

**Found by.** The test of seeds that once failed.

**Cause.** The checker expected a schedule to take a number at the first seal of each second. No scheduled time comes while seals are doubted, as they were for 0.7 s after a restart. Another job was numbered meanwhile, rightly.

**Fix.** The checker waits for the first undoubted seal, as the specification says. It still demands the exact number.

**Checked.** The two later seeds take other courses today, so they were traced at 00ee13eb. In both, seals were doubted across the turn of a second, and the schedule took its number at the first undoubted one: in epochs 284 and 81. With only this change to the checker, both pass there.
