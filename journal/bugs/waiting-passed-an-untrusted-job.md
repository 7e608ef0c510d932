# Waiting for an untrusted job succeeded

**How it showed.** `submit --wait` exited with 0 for a job that had succeeded and was marked with a mismatch. `reprise jobs` and the web page showed no mark.

**Found by.** A tester suspected it, and the author of the fix confirmed it with a test.

**Cause.** Only `status`, `verify` and the Python package looked at the mark, and the page's search left it out.

**Fix.** Every command that exits with a job's outcome fails for an untrusted one. Both lists, and the job's page, show the mark.

**Test.** `TestStatusAndVerifySayThatAFaultyWorkerTouchedAJob`, `TestASearchSaysThatAJobIsUntrusted` and `TestAnUntrustedJobIsCalledSo`.

**Cost.** None.
