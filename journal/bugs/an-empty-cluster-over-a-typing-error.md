# `up` founded an empty cluster over a typing error

**How it showed.** With `data` mistyped, `down` stopped nothing and `up` began again at job 1. Both exited 0.

**Cause.** Nothing outside the data folders said that the cluster had ever run.

**Fix.** `up` leaves the file `started`, with the setting that it ran with. It refuses a folder that has run and holds no journal, and `down` also looks where the nodes were started. A folder of an earlier release is known by its logs. An empty journal node also asks its archive, and founds nothing if that holds history.

**Tests.** `TestAnEditedConfigurationHarmsNoCluster`, `TestAnEmptyFolderFoundsNothingBesideItsArchiveAtAnyStart`.

**Still open.** On several machines with no archive, empty folders on every node and worker are what a founding looks like. `TestEmptyFoldersOnEveryNodeFoundNoSecondCluster` shows it, and is expected to fail.
