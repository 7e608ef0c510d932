# Every device was named to every part

**How it showed.** A provider of 60 devices failed under 120 jobs of 256 parts, and one epoch's decisions took 61 MB.

**Found by.** A tester of the second release.

**Cause.** Each part's notice named all the devices on which its job had lost a window. An order to terminate is outside every budget, and any
other notice waits in the grid until there is room.

**Fix.** In semantics 3 an order to terminate names no devices, which a cell never read. Another notice to a job of several parts names about
2 KiB of them, and then only those on which its own part has lost a window. Word that a booking waits names as few.
Epochs that earlier rules made too large are carried in pieces.

**Tests.** `TestNoticesDoNotGrowWithPartsTimesDevices`, `TestWordOfAWaitNamesOnlySoManyDevices`.
