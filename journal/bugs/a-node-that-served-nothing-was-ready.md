# A node that served nothing was ready

**How it showed.** A spare journal node that was cut off passed `/readyz`.

**Found by.** An independent tester (a model).

**Cause.** Readiness looked only at the node's own replicas, and a runner's only at its status reports.

**Fix.** A journal node's gateway must hear of new epochs, and a runner's polls must be answered.

**Test.** None in the repository yet.
