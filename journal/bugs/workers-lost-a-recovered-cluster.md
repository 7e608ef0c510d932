# Workers lost a recovered cluster

- **Found by** an independent tester (a model).
- **How it showed.** After a recovery, a worker found no journal node if none of those in its `reprise.toml` was left.
- **Cause.** It dropped its topology to follow the new lineage.
- **Fix.** It keeps the journal nodes' addresses, and tries them until a topology comes.
- **Test.** `TestANodeWithoutAJournalFollowsMostJournalNodes`
