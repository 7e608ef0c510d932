# A lost file read as unknown

- **Found by** a reading of the design.
- **How it showed.** A file that a recovery had lost was still in its job's log, and reading it gave `not_found`.
- **Cause.** A read asked only the stores of files.
- **Fix.** If they lack a file that the log names, the answer is `data_loss`.
- **Test.** `TestAFileThatALogNamesReadsAsLostAndNotAsUnknown`
