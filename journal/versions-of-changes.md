# A change names what it replaces

**Problem.** A [late attempt undid a later change](bugs/late-attempt-of-a-change.md) if it named no epoch, and a change that the grid had rejected was acknowledged.

**Rule.** A change to a quota, maintenance or a setting names a version, and takes effect only if that still stands. It leaves a mark, which is a hash of the version and the change.
The gateway acknowledges it only if it then finds that mark, so every attempt of one change gets the same verdict. The grid and the agents share the code, in `core/versions`.

These were weighed on paper.

| Option | Verdict |
|---|---|
| Require `seen_epoch` | Two changes in one epoch tie, and a checksum picks the winner. |
| A counter as the version | A retry cannot tell its own success from a rival's, and a recovery gives the same number out again. |
| One version for all quotas, or for a provider | Changes to different things would fail each other. |
| Forget the versions of removed things | The first version would return, and a late attempt would bring the thing back. So each keeps its name and up to 512 bytes for good, as a revoked token does. |
| Have clients repeat a refused change with a new version | A command that had hung would again undo the one that its operator ran meanwhile. |
| Require a version for `fail` and `restore` | They inject faults into simulators, and documented scripts call them over plain HTTP. Both clients name one; a caller that does not gets no order. |

**Cost.** A caller that sets a quota, maintenance or a setting without a version gets an error. Of two operators who change one thing at once, one must ask again.
