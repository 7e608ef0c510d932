# A client file's link was replaced, and not the file

**How it showed.** `update-clients` said that it had updated a file. The link was gone, and the real file still had the replaced signing key. `login` and `--out --force` did the same.

**Found by.** An independent tester (a model).

**Cause.** The client had its own way to replace a file, which followed no link, kept no owner and synced no folder.

**Fix.** It uses the nodes' way, now in `internal/platform/replace`.

**Test.** `TestSavingReplacesTheFileBehindALinkAndKeepsItPrivate`.
