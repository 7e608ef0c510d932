# A script that pruned the cache deleted the user's project

- **Found by.** An independent tester (a model), in the release that introduced the private copy.
- **Showed.** A resumed script removed old files from `~/.cache`, and the user's project went with them, `.git` included.
- **Cause.** Skipped steps take large files from the user's folder, so that was mounted, writable, inside the cache.
- **Fix.** The mount is gone. The script asks the command for a stretch of a file by its hash, and passes the descriptor to write to. A read-only mount would have failed the pruning script.
- **Test.** `TestAScriptInACopyCannotReachTheUsersFolder`.
