# A retired device came back closed after an upgrade

**How it showed.** Under the last release, a provider's maintenance was removed for one device, which then went off offer. It came back after the switch to semantics 3, and was closed.

**Found by.** A suspicion about the fix for [revived maintenance](upgrade-revived-maintenance.md), which a transcript confirmed.

**Cause.** The switch excepted a retired device from its provider's entry only if it had an entry of its own.

**Fix.** It excepts a retired device that has no entry of its provider's by that name, as it does one on offer.

**Test.** `internal/core/grid/testdata/upgrade_retired.txt`, which `TestTranscripts` runs.

**Cost.** A device that was retired before the maintenance was added comes back open too, as it would have without the switch. The earlier rules leave the same state in both cases, so no rule can tell them apart.
Adding the maintenance again closes it.
