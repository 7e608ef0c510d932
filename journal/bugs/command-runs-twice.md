# A command ran twice

**How it showed.** An agent was started again while the old process lived or was cut off, or after a power cut with a wrong clock. The device ran up to 25 commands twice, and the log had one outcome for each.

**Found by.** It was a known limit of the second release, and a tester of that release showed it.

**Cause.** Both incarnations knew the same windows, and only clocks kept them apart.

**Fix.** [Leases](../leases.md), from semantics 3.

**Tests.** `TestFarCommandsOutliveTheirAgentAndNoneRunsTwice`, `TestNoCommandRunsTwiceAfterAPowerCutWhateverTheClocks`, the transcripts `leases.txt` and `leases_begin.txt`. Every seed counts openings and runs at the device, and a fifth start a second agent.

**Cost.** A restart revokes a second of windows. **What failed.** A successor kept windows that it had heard of before it was in charge, and closed one that its predecessor had run. The simulator found that.
