# A search for two devices found no job

**How it showed.** `device = A and device = B` found nothing, though a job had used both. So it was for two faults.

**Found by.** An independent tester (a model).

**Cause.** All conditions on devices had to hold for one use, and those on faults for one fault.

**Fix.** Each device or fault that `=` names needs a use or fault of its own. Any other condition goes with the name in its brackets, or before it.

A first fix split every field that was named twice, and let any of its values stand in for another. A second tester showed that this untied settings from their device, so that `(X) and (X)` found more than `X`.

**Test.** `TestConditions`.

**Cost and limits.** Two conditions with `~`, or on a setting, are still meant of one device, and two reasons of one fault.
