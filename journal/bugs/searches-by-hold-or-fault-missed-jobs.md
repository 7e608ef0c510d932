# Searches by hold or fault missed jobs

**Found by** two independent testers (models), on running clusters.

**How it showed.** `hold = false` found nothing. A search for an array's first fault missed the array, once it had 256 later ones.

**Cause.** `hold` had a value only if it was true. A job lists its last 256 faults, and the search read only those.

**Fix.** `hold` has both values. For a job whose list is full, the search reads the catalog's index of its faults.

**Tests.** `TestAMemberHasTheLatestChangeToItOrToItsArray` and `TestMembersHaveFaultsThroughTheirArray`.
