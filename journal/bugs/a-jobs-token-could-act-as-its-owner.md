# A job's token could act as its owner

**How it showed.** A runner that sent a job's token with `Reprise-User: OWNER` got all of that owner's rights, and not only those over the job. No release had runners.

**Found by.** Reading `callerOf` while adding the [maintainer's role](../sign-on.md).

**Cause.** Anyone may name themselves in that header, and the caller was then built anew from the name alone.

**Fix.** Only an operator's caller changes. Any other who names themselves stays as they are.

**Test.** `TestNamingOneselfWidensNoToken`.
