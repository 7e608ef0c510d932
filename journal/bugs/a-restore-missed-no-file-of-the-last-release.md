# A restore missed no file of the last release

- **Found by** an independent tester (a model), on real processes.
- **How it showed.** A piece of a file that was archived before the upgrade was lost, and `restore` and `replay --archive` both passed.
- **Cause.** The inventory looked only for the claims that receipts name, and older receipts name none.
- **Fix.** It also lists the claims that are there.
- **Test.** `TestAFileThatNoReceiptNamesIsMissedToo`
- **Limit.** If such an old claim is itself lost, only a read of the file shows it.
