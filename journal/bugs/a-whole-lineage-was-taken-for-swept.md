# A whole lineage was taken for swept

**How it showed.** A lineage was recovered twice, and the second heir moved its horizon. A third recovery then lost an archived job, or was refused, or spoiled the restores of the lineages that were given up.

**Found by.** An independent tester (a model).

**Cause.** A record that names an ancestor as continued was taken to have deleted from it. An heir with a cousin deletes nothing there.

**Fix.** An heir's record counts only if the ancestor lacks something that the record lets go.

**Test.** `TestAnHeirThatDeletedNothingLeavesItsParentAsItWas`.
