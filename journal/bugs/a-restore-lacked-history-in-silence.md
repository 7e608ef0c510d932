# A restore lacked history in silence

- **Found by** an independent tester (a model), on real processes.
- **How it showed.** A restore succeeded without old segments, files or extracts, and later lost what the old cluster's horizon deleted.
- **Cause.** It looked only for recent segments, and left the history in the old archive.
- **Fix.** Receipts and records name the claims on files. A restore takes stock of all that they name, copies the history, and takes stock of the copy.
- **Test.** `TestARestoredClusterNeedsNoOtherArchive`
