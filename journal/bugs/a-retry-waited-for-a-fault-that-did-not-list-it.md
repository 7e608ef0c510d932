# An array's retry waited for a fault that did not list it

- **Found by** `TestDeletingAFaultChangesNoOutsiderAmongPlans` with more seeds: 4 of 750 lanes.
- **How it showed.** Without the fault, a member started an epoch or more earlier. Neither it nor its array was in the scope.
- **Cause.** A retry waits while a linked service is missing, and counted one that a fault was terminating as missing. That is the fault's own state, which no decision about an outsider may read.
- **Fix.** From semantics 7 it waits only for a service that has ended or was told to finish. Members that fail for a service's end hear of that only once it has ended, so they lose no retry.
- **Tried first.** Listing the array as joined left its member outside the scope.
- **Test.** The same, with lanes 100281, 100393 and 300057.
