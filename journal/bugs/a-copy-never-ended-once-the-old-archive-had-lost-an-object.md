# A restore's copy never ended once the old archive had lost an object

**How it showed.** A cluster that was restored went on reading the old archive for ever, and copied it again every minute. To delete that archive would have cost all of the earlier history, and not only the lost object.

**Cause.** A copy counted only once it lacked nothing, and `--partial` can be given only before the cluster serves.

| Option | Against |
|---|---|
| End at the first try that lacks something | An object that is away for a moment, or that the operator can put back, would be missing for good. |
| A command that accepts the loss | A new call and a new decision for the operator, for a loss that has happened anyway |
| **End once every try for an hour has lacked the same** | An old archive that is wholly gone looks like a missing mount, so its copy still never ends. |

**Fix.** `reprise cluster` names what is lacking, in every lane, and the time by which it must be back. A try counts only if each old archive can be opened afresh after it. The hour begins again with any other result, and when the node does.
The copy then stands in for the old archive, and the ordinary search for lost segments goes on naming the gap.

**Tests.** `TestACopyEndsWithoutWhatTheOldArchiveHasLost`, `TestOnlyWhatEveryTryHasLackedForLongIsGivenUp`.
