# The simulator blamed a newcomer for full workers

**Found by.** The simulator (seed 940010749), traced by an independent tester (a model).

**How it showed.** "Epochs stopped while a newcomer filled".

**Cause.** The same run had filled every worker's memory and disk, which stops epochs with or without a newcomer.

**Fix.** The 3 s count from when the disks have room, and the newcomer stays empty until they end.

**Tests.** The seed is in `failed_seeds.txt`.
