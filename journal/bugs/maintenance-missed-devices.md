# A provider's maintenance missed devices that were not on offer

**How it showed.** A provider took a device out, maintenance was added for the provider, and the agent restarted with the device. It was booked, and ran commands, inside the maintenance.
A removal missed such a device too, which then came back closed.

**Found by.** A tester, on the running system.

**Cause.** The grid copied the entry to the devices on offer, and kept nothing for the provider.

**Fix.** From semantics 3 (`ClosesProviders`), the grid keeps the provider's entry, and gives it to each device that an agent offers. A removal reaches retired devices. A provider needs no device on offer for either.
The upgrade collects the entries that earlier rules left with the devices.

A later change for one device stands, so the entry lists such devices. That cannot be kept with the device: faults decide when a retired one is forgotten, and must not decide whether it comes back closed.

**Test.** `internal/core/grid/testdata/maintenance.txt`. The random lanes of `TestDeletingAFaultChangesNoOutsider` now plan maintenance while devices come and go.

**Limit.** A device that is not on offer cannot be named by itself. Removing by the provider's name reaches it.
