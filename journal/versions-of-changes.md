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
| Forget the versions of removed things | The first version would return, and a late attempt would bring the thing back. |
| Keep them for good | Tried. Every maintenance window that was ever named stayed in each checkpoint. Now every version includes the number of rounds of 8,192 changes, so a thing that rests for a round can go. |
| Have clients repeat a refused change with a new version | A command that had hung would again undo the one that its operator ran meanwhile. |
| Require a version for `fail` and `restore` | They inject faults into simulators, and documented scripts call them over plain HTTP. Both clients name one; a caller that does not gets no order. |

**Cost.** A caller that sets a quota, maintenance or a setting without a version gets an error. Of two operators who change one thing at once, one must ask again. So must one whose change is under way when a round ends.

## Second reading

Three Python clients raced to raise one quota by a second, each from the version that it had read, and repeated every request. Nodes were killed or paused 32 times meanwhile.
1,049 changes were acknowledged, the quota ended at 1,049 s, and the repeats got the same verdicts. The command and both clients name a version for `fail` and `restore` too.
The released command can still fail and restore devices; it is told to upgrade when it sets a quota or a setting. The table had no bound, and now has one.

The changed tests are as strict as before. A late change to a provider used to take effect on the devices that no later change had touched. It is now refused whole, since one verdict cannot describe half a change.
The grid's tests still check the old way under semantics 3.
