# A lost notice stayed lost

- **Found by** an independent tester (a model).
- **How it showed.** A revocation's notice or the first token's hash that was deleted or damaged in the archive was not written again.
- **Cause.** A node wrote each once, and never looked again.
- **Fix.** Nodes read up to 32 notices every 10 s, the patrol reads the hash, and both write what is lost.
- **Test.** `TestALostNoticeOrFirstTokenIsWrittenAgain`
