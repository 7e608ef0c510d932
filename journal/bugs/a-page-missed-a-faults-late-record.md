# A job's page missed a fault's late record

**How it showed.** `TestABusyJobOpensOnTheRecordsOfItsFault` failed once. The link from a fault opened the job two seconds before it, on a page of telemetry, and never went on to the revocation.

**Found by.** A full CI.

**Cause.** The product's. The list of faults is current, but records may lag. The page looked once for the job's first record of the fault. If that had yet to be verified, it took the job for an heir, which has none. The failed page shows this, as its marker reads "fault 6" and not "met fault 6".

**Fix.** The page opens at once as before, and looks again each second, for half a minute. It then turns to that record, unless the reader has chosen another span or filter.

**Test.** `TestSoItDoesIfThoseRecordsLag` has the first two searches find nothing. Without the fix it fails with the same words.
