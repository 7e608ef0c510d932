# A standby that lacked a device removed it

**How it showed.** A provider added a device to its holder, and not to its standby. A drain then failed 27 of 32 circuits, and cancelled the next day's booking. Nothing reported a problem.

**Found by.** An independent tester (a model).

**Cause.** Any start retires the devices that it does not offer, and a standby named none before its start.

**Fix.** A standby is told each holder's devices, and exits with an error if it lacks one. Its claim names that holder, so no other can come in between. A former holder that lacks one only warns and is not listed, since a service manager would start it again as one that insists. Only a start without `--standby` removes a device.
Taking over with that device down was rejected: it revokes windows, and nobody would learn of the mistake until then.

**Test.** `TestAKitsStandbyTouchesNothingUntilTheDrainedHolderHasFinished`.
