# A bucket's conditions and versions were taken on trust

- **Found by** an independent tester (a model), on real processes.
- **How it showed.** On a store that ignores `If-None-Match`, nodes that restored together made different plans. On a versioned bucket, deleted history could still be read, and nothing said so.
- **Cause.** Nothing asked the store.
- **Fix.** One object is created twice. A founding, a restore and a move of the horizon refuse a store that allows that, and a running cluster reports it and archives on. `reprise horizon` says if versions are kept. Saying so afterwards still let a move pass for an erasure, so `move` and `keep` refuse such a bucket without `--versions-may-stay`. A retention that is already set goes on, since stopping it would fill the bucket unannounced. A bucket that does not answer within half a second stops no move, and `reprise horizon` tells of its versions afterwards.
- **Test.** `TestABucketThatIgnoresConditionsOrKeepsVersionsIsKnown`, `TestABucketWithVersionsIsDeletedFromOnlyIfTheyMayStay`
