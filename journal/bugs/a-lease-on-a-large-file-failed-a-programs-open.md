# A lease on a large file failed a program's open

**How it showed.** An independent tester (a model) had a resumed script run `truncate` on a 280 MB file. That failed with "Resource temporarily unavailable", and the script succeeded with the file unchanged. No release had this.

**Cause.** A fix caused it. A resume's copy has a hard link to each large file, so compiled code that writes to one destroys the user's first version.
The host therefore held a read lease on each, and set a version aside while the kernel kept the writer waiting. But an open with `O_NONBLOCK` does not wait: it fails.

**Fix.** The lease is taken out ([its code](../experiments/leased-large-files.patch)). Its holder hears of an open only after the kernel has refused it, and cannot know which programs open files in that way.
To copy every large file beforehand would have no bound, and not every file system can clone one.

**Test.** `TestAProgramThatCannotWaitMayOpenALargeFileForWriting`.

**Cost.** Compiled code can again change a large file with no version kept, as in earlier releases. `TestALargeFileThatCompiledCodeChangesKeepsItsFirstVersion` is marked as a known bug.
