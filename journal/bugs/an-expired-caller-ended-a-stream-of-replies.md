# An expired caller ended a stream of replies

**How it showed.** Only in the code: the search for whether a session hears a service failed at any caller whose inputs had expired.

**Found by.** An independent tester (a model).

**Cause.** Every failed read ended the search.

**Fix.** Expired inputs prove nothing, and the search goes on with the other callers.

**Test.** `TestAnExpiredCallerDoesNotEndTheSearchForWhoHears`.

**Cost.** A session whose only proof has expired must name the job to hear it.
