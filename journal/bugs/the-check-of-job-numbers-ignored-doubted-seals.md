# The check of job numbers ignored doubted seals

**How it showed.** Seed 96664 reported a skipped job number, once a change to feeds had given it another course.

**Found by.** The test of seeds that once failed.

**Cause.** The checker expected a schedule to take a number at the first seal of each second. No scheduled time comes while seals are doubted, as they were for 0.7 s after a restart. Another job was numbered meanwhile, rightly.

**Fix.** The checker waits for the first undoubted seal, as the specification says. It still demands the exact number.
