# One open file for each spilled part

**How it showed.** With 51,200 small parts on the disk, workers ran out of open files, and could neither reach peers nor read their credentials.

**Found by.** A tester of the second release.

**Cause.** Each part got a file of its own, however small.

**Fix.** Whatever is expected to take up to 1 MiB goes into a shared file, which takes no more once it has 16 MiB.

**Test.** `TestSmallPartsShareFiles`.

**Cost.** A shared file is freed only with the last part in it, so one idle part can hold 16 MiB of the disk.
