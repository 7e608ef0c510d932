# A large mapped file in memory passed for unchanged

**How it showed.** A case of an independent tester (a model) showed again when its folders lay in `/dev/shm`. A script updated a 257 MiB array in place, and its resume counted twice, and succeeded.

**Cause.** A file that is too large for the cache is known by its size and time. On `tmpfs`, a write through a mapping leaves that time as it was.

**Fix.** Such files are hashed when the job begins, and a resume that needs a changed one stops, as on a disk. To give a file a new time when it is mapped would stop every script that only reads through a writable mapping.

**Test.** `TestALargeFileInMemoryIsComparedByItsBytes`.

**Cost.** Each start in such a folder reads up to 4 GiB more. Beyond that, the bug is left. Without the cache, the last release takes such a file for changed.
