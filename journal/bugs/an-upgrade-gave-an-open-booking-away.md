# The upgrade from the first release gave an open booking to others

**How it showed.** A Python booking of an hour was revoked by the upgrade. Another researcher got that time at once, and the holder's next circuit failed with `revoked`.

**Found by.** An independent tester (a model), on real processes.

**Cause.** That release's session releases a revoked window, and books its rest at its next command. Under its own rules the release did nothing. Later rules took it for giving up the place.

**Fix.** From semantics 5, a program of semantics 1 keeps that place, free of charge, until it books it, ends, or the window is over.

**Test.** `TestAProgramOfTheFirstRulesCanBookTheRestThatItHasReleased`.

**Cost.** If such a program never wants the rest, it stays idle, as it mostly did in the first release. A program that the first release's client submits after the upgrade follows the new rules, and so frees the time.
