# A large array stalled every catalog

**Found by** two independent testers (models), on running clusters.

**How it showed.** An array that waited for one with 300 failures ended everyone's lists for minutes. One with 2,048 readers filled a journal node's memory.

**Cause.** Each member was listed in each inherited fault, and indexed under each reader. The catalog's bounds did not count specs.

**Fix.** Members have both [by reference](../members-by-reference.md), and the bounds count specs and rows.

**Tests.** `TestMembersHaveFaultsThroughTheirArray` and `TestNothingIsStoredForEachMemberAndReader`.
