# A rerun remembered a released window

**How it showed.** `refresh` of a window that had been given back named no device in the job, and named one in its unchanged rerun.

**Found by.** An independent tester (a model).

**Cause.** A cell forgets a window at its agent's closing item. A rerun withheld that item for every window that the job had released.

**Fix.** It passes if the rerun has released the window too.

**Test.** `TestAWindowThatWasGivenBackIsForgottenAsInTheJob`.
