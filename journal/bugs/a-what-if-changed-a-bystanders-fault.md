# A what-if changed a bystander's fault

**How it showed.** Seeds 2820000324 and 2820001661 break the second test of containment. Without a device's fault, two jobs outside its scope have other records, in the epoch in which one of them crashes and ends the other.

**Found by.** The simulator.

**Cause.** Not traced. Both runs have a schedule. Both pass at 3700e54c, and fail at a26a5a77.

**Fix.** None.

**Test.** None is marked.
