# `cluster replace` ended before the successor had the files

**Found by.** An independent tester (a model).

**How it showed.** Without an archive, three machines that died and were replaced in turn lost a saved file, though each `replace` had succeeded.

**Cause.** A drain waited only for files that the leaver owed, and a dead one owes none. `replicas` and `balance` waited for no files.

**Fix.** Each of these is complete only once every node that is up, and not full, has the files that it should.

**Cost.** The commands take as long as the files do.

**Tests.** `TestAMoveEndsOnlyOnceTheNewcomerHasTheFiles`.
