# One wrong clock set the time at a start

**How it showed.** After a power cut, with one of three clocks an hour behind, logical time went on from the last seal, and then jumped.

**Found by.** A tester of the second release.

**Cause.** The leader steered as soon as it had two readings, and took the earlier.

**Fix.** While the readings disagree and one is missing, a start waits for it, for up to 10 s.

**Test.** `TestAStartWaitsForAThirdClockWhileTwoDisagree`. **Cost.** Those 10 s, if one replica is down and another's clock is wrong.
