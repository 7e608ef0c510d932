# An upgrade revived maintenance that had been removed

**How it showed.** Under the last release, a provider's maintenance was removed for one device. That was still open after the switch to semantics 3, until its agent restarted and closed it.
An entry that one device had kept, because it was away at the removal, spread to all the others in the same way.

**Found by.** A tester of the fix for [maintenance that missed devices](maintenance-missed-devices.md), on the running system.

**Cause.** The switch made a provider's entry of any that one device had, and excepted only the devices with an entry of their own.

**Fix.** It excepts every device on offer that lacks that very entry, so each stays as the operator saw it.

**Test.** `internal/core/grid/testdata/upgrade_maintenance.txt`, which `TestTranscripts` runs.

**Limit.** A device that the earlier rules had missed stays open too, since they kept no trace of a removal. Adding the maintenance again closes it.
