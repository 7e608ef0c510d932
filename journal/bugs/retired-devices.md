# Retired devices were kept for ever

**How it showed.** An agent that restarted with 16,384 new names added 7 MiB to every journal node each time.

**Found by.** A tester of the second release.

**Cause.** A device that was no longer offered was only marked, in case it returned.

**Fix.** In semantics 3 it is forgotten once it has no window, outage, freed time or maintenance to come. It would then be as new if it returned,
so no job can tell when that happens.

**Test.** `TestDevicesThatAreNoLongerOfferedAreForgotten`.
