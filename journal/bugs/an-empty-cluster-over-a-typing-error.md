# `up` founded an empty cluster over a typing error

**How it showed.** With `data` mistyped, `down` stopped nothing and `up` began again at job 1. Both exited 0.

**Found by.** A tester, on the running system. The case of a mark that cannot be written came from a reading of the fix.

**Cause.** Nothing outside the data folders said that the cluster had ever run.

**Fix.** `up` leaves the file `started`, with the setting that it ran with. It refuses a folder that has run and holds no journal, and `down` also looks where the nodes were started. A folder of an earlier release is known by its logs. An empty journal node also asks its archive, and founds nothing if that holds history.

On several machines, each journal node writes the cluster's id to `ran/NAME` beside its configuration, once all its lanes have a committed entry. With that mark and an empty folder it
fills from its peers, but founds no lane, and a lane needs every founder. The systemd unit makes that one folder writable.

An empty node that has no archive, and cannot write there, cannot tell whether it has run. So it acts as if it had, and its log and `reprise cluster` say what to do.
It used to warn and found, on the argument that a founding looks the same. But that founding need not be allowed.

At first any `archive` setting lifted that rule. A tester of that fix then founded a second cluster beside an archive that had no segment yet, and beside one that could not be read.
Such a node now founds only beside an archive that answers, and is empty. One outside the control lane also does beside an archive that has only its name, as that lane begins without it.

**Tests.** `TestAnEditedConfigurationHarmsNoCluster`, `TestAnEmptyFolderFoundsNothingBesideItsArchiveAtAnyStart`, `TestEmptyFoldersOnEveryNodeFoundNoSecondCluster`,
`TestEmptyFoldersFoundNoSecondClusterWhereNoMarkCanBeLeft`, `TestAFoundingThatCanLeaveNoMarkSaysWhatItWaitsFor`, `TestAClusterWithAnArchiveIsFoundedWhereNoMarkCanBeLeft`,
`TestEmptyFoldersFoundNoSecondClusterBesideAnArchiveThatShowsNoHistory`, `TestALateFounderThatCanLeaveNoMarkStillFoundsItsLanes`,
`TestAClusterRunsAndRestartsWhereNoMarkCanBeLeft`, `TestAnotherClustersMarksStopNoFounding`.

**Cost.** To begin again under the same configuration, delete the marks too. A new cluster needs a writable `ran`, or an archive that answers within 2 s of each node's start, which earlier releases did not ask for.
One that exists runs, restarts and fills new disks without either.

**Still open.** With no archive, if every journal node loses its mark together with its data folder, as containers may, an empty cluster is founded and takes jobs.
An archive does not prevent that if it looks empty, as a folder that is not mounted does, or if nodes that can write their marks have lost them and it is young or does not answer.
`TestEmptyFoldersFoundNoSecondClusterWhenTheMarksAreLostToo` is expected to fail.

**Why no fix closes it.** Compare a set-up by the released guide with a later start of the same images. Each machine has the same files, the archive looks the same, and the same commands are run. The first must found a cluster, so the second does.
An operator's command that founds it would break every set-up that follows that guide, and a script that runs it at each start would make the two alike again. Word in `client.json` would guard only the copies that had been used since, and not one in an image.

Only the first operator's token is valid in the empty cluster, since all others were in the journal. Witnesses that have kept their folders prevent the founding.
