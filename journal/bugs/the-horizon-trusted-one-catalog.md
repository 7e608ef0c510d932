# The horizon trusted one copy of the catalog

- **Found by** an independent tester (a model), on real processes.
- **How it showed.** After one damaged byte, one lost object or one slow delete, a restore lacked old and held jobs.
- **Cause.** A run was read back only when first written, all copies shared it, and a deleted name could be used again.
- **Fix.** Each record holds a second copy, and both are read whole before it is made. Names of runs end with the number of a record.
- **Test.** `TestATableIsTakenFromItsLatestSoundCopy`
