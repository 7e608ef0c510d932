# A search for two devices found no job

**How it showed.** `device = A and device = B` found nothing, though a job had used both. So it was for two faults.

**Found by.** An independent tester (a model).

**Cause.** All conditions on devices had to hold for one use, and those on faults for one fault.

**Fix.** Where `=` names several values of one such field, each needs a use or fault of its own, and any of those may meet the other conditions.

**Test.** `TestConditions`.

**Cost and limits.** Two conditions with `~` are still meant of one device.
