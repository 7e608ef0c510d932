# A damaged lineage was taken for swept

**How it showed.** A lineage had lost an object, and its heir had moved the horizon. A second recovery from it then went on without its archive, and so without the jobs that only the archive had.

**Found by.** Reading [an earlier fix](a-whole-lineage-was-taken-for-swept.md).

**Cause.** Absence passed for proof, twice. A loss before the horizon was taken for the heir's sweep, and a loss after it for a horizon past the lineage's end.

**Fix.** An heir copies its record to `swept/` before it deletes from an ancestor, and only that copy counts. If the ancestor cannot be read, the noted ends of its lanes say whether it reached the horizon. Damage is then reported as damage.

**Tests.** `TestAnHeirThatDeletedNothingLeavesItsParentAsItWas` and `TestDamageAfterAnHeirsHorizonIsNotTakenForItsSweep`.

**Limit.** The fourth release left no such copy. Its sweep counts only while the heir has no cousin, and otherwise the ancestor reads as damaged.
