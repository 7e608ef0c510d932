# An unmounted mount point became the archive

**How it showed.** If a journal node lacked the archive's mount when the cluster first used it, that node named the empty folder beneath, and could archive there and drop its log.

**Found by.** A reading of the design.

**Cause.** Each node claimed an empty archive by itself, and nothing checked that all saw the same one.

**Fix.** The [founding](../founding.md) has the first node name the archive, and begins no lane until every other has seen that name.
A location that is set later is also named by one node, which writes no history there until a second has seen the name.

**Tests.** `TestAFoundingWaitsUntilEveryNodeSeesTheArchive`, `TestANewArchiveGetsNoHistoryBeneathAMount`, `TestNoArchiveBeginsBeneathAMountThatIsListedAndMissing`.

**Limit.** Nodes on one machine share its mounts, so they cannot check each other. They only refuse a folder beneath a missing mount that `/etc/fstab`, a unit in `/etc/systemd/system` or a map of autofs lists, unless a deeper mount holds it. A mount that is made by hand or by a script is listed nowhere. Refusing every folder on the root or data file system would cover that, but would break each cluster on one machine that the manual allows. A name that was written beneath a mount stays there, and would mislead that node if the mount went away again, so the operator must delete it.
