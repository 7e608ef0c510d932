# Two witnesses of an absence could forget its end together

**How it showed.** An absent replica returned, committed with one other, and fell silent. If that other's machine was then restored from an image, with two workers on it, the lane lost those entries. So it did with any two witnesses wiped or rolled back. The last release has that for two that are rolled back.

**Found by.** Reading.

**Cause.** An absence took the first three witnesses, wherever they ran, and a census believed their disks.

**First fix.** Witnesses say where they run, and an absence takes one from each machine, across zones. A wiped worker was excused only if the others had not restarted. Two machines' images could still hide an end.

**Fix.** [No witness counts that has restarted](../saved-before-serving.md#the-rule) since the absence opened.

**Tests.** `TestTwoRolledBackWitnessesCostNoEntry`, `TestAnAbsenceOutlastsOnlyOneWitnessAtATime`, `TestAbsenceOutlivesItsWitnessesOneByOne`, `TestAMachinesImageCostsNoEntry` and `TestAWitnessSaysUnlessItHasRunSinceAnAbsenceOpened`.

**Cost.** A power cut beside a dead machine needs `cluster lost`.
