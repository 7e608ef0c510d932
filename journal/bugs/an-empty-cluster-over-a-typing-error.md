# `up` founded an empty cluster over a typing error

**How it showed.** With `data` mistyped, `down` stopped nothing and `up` began again at job 1. Both exited 0.

**Found by.** A tester, on the running system. The case of a mark that cannot be written came from a reading of the fix.

**Cause.** Journal nodes with empty folders founded a cluster by themselves.

**Fix.** No node does. Only [the right that `init` grants](../founding.md) founds a cluster, once. `up` also leaves the file `started`, with the setting that it ran with. It refuses a folder that has run and holds no journal,
and `down` also looks where the nodes were started.

**What failed first.** Each journal node left a mark beside its configuration, and asked its archive. Testers then founded a second cluster where the mark could not be written, beside a young archive, and beside one that could not be read.
With those mended, containers that lost the mark together with their folders still founded one. No mark can close that, since a first start and a later start of the same images have the same files.

**Tests.** `TestAnEditedConfigurationHarmsNoCluster`, `TestNodesFoundNothingByThemselves`, `TestEmptyFoldersOnEveryNodeFoundNoSecondCluster`, `TestASpentRightIsGoodForNoOtherFolders`,
`TestACopyOfTheRightFoundsNothingOverAHistory`.

**Cost.** To begin again, run `init` again.
