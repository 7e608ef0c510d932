# A bucket's conditions and versions were taken on trust

- **Found by** an independent tester (a model), on real processes.
- **How it showed.** On a store that ignores `If-None-Match`, nodes that restored together made different plans. On a versioned bucket, deleted history could still be read, and nothing said so.
- **Cause.** Nothing asked the store.
- **Fix.** One object is created twice. A founding, a restore and a move of the horizon refuse a store that allows that, and a running cluster reports it and archives on. `reprise horizon` says if versions are kept.
- **Test.** `TestABucketThatIgnoresConditionsOrKeepsVersionsIsKnown`
