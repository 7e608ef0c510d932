# Access outlasted its end by three routes

**How it showed.** A revoked token's batch, whose body was held back, still delivered some messages. A batched call that waited got its reply after an `unshare`. A watch from an earlier epoch showed a job that was no longer shared.

**Found by.** An independent tester (a model).

**Cause.** Each route judged access for itself. Messages were offered without a look at the request's context, which is all that a revocation ends. Batches and pipes were exempt, by their path, from the recheck of sharing. A watch judged each old state by the sharing that it had then.

**Fix.** An input is judged as it is offered, and an answer as it leaves.

- The uplink takes the context, and sends or resends nothing once that has ended. A body that is being read ends too.
- What a call rests on belongs to the call, and not to its HTTP request. So each call of a batch is rechecked each second, and once more as its answer leaves. There is no list of exempt paths. The three streams that serve many jobs opt out in their handlers, and judge each item.
- A watch also goes by the job's latest state in the feed. If a later amendment has no state there, it asks the grid.

**Rejected.** Ending a whole pipe at an `unshare`: it carries other jobs' and other callers' calls. Asking the grid for every state that a collaborator watches: a busy project would flood it.

**Test.** `taken_away_test.go`, which crosses each route of a message with a revocation and an `unshare`.

**Cost.** One more context for each batched call. A collaborator's answer takes one more look at the node's own cache; an owner's does not, nor does a message without a reply.
