# Supervisors filled a job's memory

**How it showed.** A job that gave each task a supervisor of its own ran out of memory after 360,000 tasks.

**Found by.** An independent tester (a model).

**Cause.** Each was charged for all the restarts that it allowed, for good. Its handle is a plain number, so none can be known to be unused.

**Fix.** In the language of semantics 5, a supervisor that is like the last takes no memory, and only recent restarts are kept.

**Test.** `TestASupervisorForEachTaskTakesNoMemory`.

**Cost.** One with other settings or another parent than the last still takes 96 bytes.
