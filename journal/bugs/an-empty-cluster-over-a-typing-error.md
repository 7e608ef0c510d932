# `up` founded an empty cluster over a typing error

**How it showed.** With `data` mistyped, `down` stopped nothing and `up` began again at job 1. Both exited 0.

**Cause.** Nothing outside the data folders said that the cluster had ever run.

**Fix.** `up` leaves the file `started`, with the setting that it ran with. It refuses a folder that has run and holds no journal, and `down` also looks where the nodes were started. A folder of an earlier release is known by its logs. An empty journal node also asks its archive, and founds nothing if that holds history.

On several machines, each journal node writes the cluster's id to `ran/NAME` beside its configuration, once all its lanes have a committed entry. With that mark and an empty folder it
fills from its peers, but founds no lane, and a lane needs every founder. The systemd unit makes that one folder writable.

**Tests.** `TestAnEditedConfigurationHarmsNoCluster`, `TestAnEmptyFolderFoundsNothingBesideItsArchiveAtAnyStart`, `TestEmptyFoldersOnEveryNodeFoundNoSecondCluster`,
`TestAClusterRunsAndRestartsWhereNoMarkCanBeLeft`, `TestAnotherClustersMarksStopNoFounding`.

**Cost.** To begin again under the same configuration, delete the marks too.

**What cannot be closed.** With no archive, and no journal node able to write beside its configuration, all that the cluster ever wrote is in the data folders. Without them, each machine
has exactly the files that it had at the founding, when it had to found. Such a node warns at each start. `TestEmptyFoldersFoundNoSecondClusterWhereNoMarkCanBeLeft` is expected to fail.
