# A build with earlier semantics served no rules

**How it showed.** `TestNoCommandRunsTwiceThroughALossFromBeforeLeases` failed every time: no hash advanced once a job sent a message between lanes.

**Found by.** A full CI.

**Cause.** The test builds the program with semantics 2, to stand for an early release. The oldest rules that a lane serves had been one before the build's own, and became the number 5 when semantics 7 opened. So that build's data lanes waited for ever for a switch to 5. No real build was affected.

**Fix.** The oldest rules are never later than the build's own.
