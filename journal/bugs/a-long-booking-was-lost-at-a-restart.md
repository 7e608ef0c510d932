# A long booking was lost at an agent's restart

**How it showed.** A Python booking of 30 hours was revoked, came back, and then failed its next circuit with `revoked`.

**Found by.** An independent tester (a model).

**Cause.** A session books the rest at a stated time, which counted against its owner's 24 stated hours.

**Fix.** From semantics 5, what is left of a window keeps that window's kind.

**Test.** `TestAWindowLongerThanTheStatedAllowanceIsTakenBackAtAStatedTime`.
