# One slow clock set the time of a start, and windows ran late

**How it showed.** One of three journal nodes was down, the others stopped for 20 s, and one came back with its clock an hour behind. Every device then ran its windows late by the length of the stop.

**Found by.** A tester, on the running system.

**Cause.** After its wait for a third clock, a start went by the earlier of the two. It doubted its time only if that clock was ahead, and never asked the other.

**Fix.** Every start is doubted until a majority of the clocks is at most 5 s ahead. The other machines' clocks or the last seal [break the tie](one-wrong-clock-idled-devices.md), so in that run time follows the right clock at once.

**Test.** `TestOneSlowClockAtAStartLetsNoWindowRunLate`.

**Cost.** If nothing breaks the tie, devices stay idle, also where the earlier clock is the right one and they used to run.
