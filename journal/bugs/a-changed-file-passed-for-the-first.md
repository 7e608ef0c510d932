# A changed file passed for the first one

- **Found by.** An independent tester (a model), in the release that introduced the private copy.
- **Showed.** A resume counted twice in a mapped file on tmpfs, and without the cache in a large one. A damaged byte in the cache reached the script.
- **Cause.** Times alone told that a folder was unchanged, the digest has only the sizes of large files, and the pack's hashes were not checked.
- **Fix.** Files that Python opened for writing are read. Large files are compared with their prints, which have their times. The pack and the listing are checked, and a damaged file is taken from the user's folder if that has it.
- **Test.** `TestAWriteThatLeavesAFilesTimeIsSeen`, `test_a_large_file_that_has_changed_does_not_pass_by_its_size_without_the_cache` and `TestADamagedCacheNeverReachesTheScript`.
