# A lagging node showed an ended job as running

**How it showed.** At a follower that lagged, the repeat of a `Submit` gave `RUNNING` for a job that had been seen to succeed. A `GetJob` that waited did the same after `Finish` or `Cancel`.

**Found by.** An independent tester (a model), in a record of clients' calls.

**Cause.** Both took whatever state the node's feed pushed next, however old. Only `Cancel` and `Finish` checked its epoch, each in its own test.

**Fix.** The wait for an input's effect itself passes over states from before the input's epoch. `GetJob` takes a push only if it is an end, which is later than any live state, and otherwise reads again when its time is up.

**Test.** `TestAPushFromBeforeARequestIsNotItsAnswer`.

**Cost.** None measured. A repeat asks the grid after 50 ms, as it did whenever no push came.
