# Notices of a lasting outage

**How it showed.** A job with a process for each of 10,000 windows took a worker from 94 MiB to 1.2 GiB in 40 s of one outage. With 3,000, the job
later failed with `out of memory`, though its policy was to retry.

**Found by.** A review of the second release's code.

**Cause.** An outage revokes windows as it reaches them, and each time every process got a notice and a record. They were waiting in `run`, and
took none. Nothing counted that memory until the program's own work brought on a census.

**Fix.** In semantics 3, notices count as memory. Every one still goes to the holder of a lost window, its parent, and the first eight processes
in the scope. Any other process gets none while it has one of that fault to take, or sixteen of any.

**What failed.** Merging `revoked` into the waiting notice. Processes take their notices at different times, so each would hold its own list, which is the same square.

**Cost.** A busy bystander does not hear of every revoked window. `refresh` tells it.

**Tests.** `TestBystandersDoNotPileUpNotices`, `TestNoticesCountAsMemory`.
