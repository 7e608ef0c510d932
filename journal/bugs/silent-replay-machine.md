# `replay --on` waited for ever for a silent machine

**How it showed.** With one machine paused, the replay neither ended nor said why.

**Found by.** A tester of the second release.

**Cause.** Links were read with no deadline, and a machine with nothing to report sent nothing.

**Fix.** Each machine sends an empty result every second. A link on which no byte moves for a minute fails the replay, and names its machine.

**Tests.** `TestASilentMachineIsNamed` and `TestAMachineThatWaitsForWorkIsNotSilent`.

**Cost.** A machine of an earlier release sends no such results, and is taken for silent if it idles for a minute.
