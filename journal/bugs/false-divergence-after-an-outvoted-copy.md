# Replay reported a false divergence after a copy was outvoted

**How it showed.** A copy with bad memory sent an extra crossing. Over 512 epochs later the right copies sent their own crossing of that number, and both were
stamped. `reprise replay` then failed with "replayed no such crossing" on most numbers of workers, and passed on one.

**Found by.** A tester of the second release.

**Cause.** A stamp with recorded bytes swallowed whichever derived crossing had its number, of any epoch. Whether the right stamp got there first was a race.

**Fix.** A recorded stamp leaves derived crossings alone. No rule or format changes.

**Test.** `TestARecordedCrossingDoesNotSwallowALaterOneOfItsNumber` tries each order.

**Cost.** A replay keeps the derived crossings of the few epochs around a divergence until its stretch ends.
