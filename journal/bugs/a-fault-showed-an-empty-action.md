# `reprise faults` showed an empty action

**How it showed.** For a fault that only lists a job, such as a lapse, it printed `job 12: , 0 revoked`.

**Found by.** A tester of the fix for [a command that keeps its device](command-keeps-its-device.md), on the running system.

**Cause.** The unspecified action has no name.

**Fix.** It prints `no action`.

**Test.** `TestAFaultThatActsOnNoProcessSaysSo`.

**Cost.** None known.
