# A failed look-up passed for a refusal

**How it showed.** Under overload, a gateway that had lost its peers refused a turn to the repeat of an accepted submission. That means "never accepted", so its caller could submit the job again under a new id.

**Found by.** An independent tester (a model).

**Cause.** Three look-ups for the first attempt dropped their errors.

**Fix.** A refusal needs a look-up that succeeded, and otherwise the answer is `unavailable`. Refusals for a dependency or a login now look too. The door's refusals, which are made unread, say that a repeat's outcome is unknown.

**Rejected.** `unavailable` for the door's refusals as well: clients would take their flood to the next node, and not wait.

**Test.** `TestARefusalNeedsALookUpThatSucceeded`, `TestMessagesThatAreRefusedUnreadMayHaveBeenSaved`.
