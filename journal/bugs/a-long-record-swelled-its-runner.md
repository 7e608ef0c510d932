# A long record swelled its runner

**How it showed.** A script of 128 MiB with 8,000 steps of 60 KB took its runner from 44 to 748 MiB when it was resumed.

**Found by.** The project's own review, and shown by an independent tester (a model).

**Cause.** A resume read every answer of the record into memory.

**Fix.** After the first 16 MiB, the answers of steps, calls and receives wait in a temporary file.

**Test.** `TestALongRecordKeepsItsAnswersOutOfMemory` in `internal/script/record`.

**Cost and limits.** The entries themselves and devices' outcomes are still in the runner's memory, and count against no limit. So are the answers if the temporary folder has under 1 GiB free.
