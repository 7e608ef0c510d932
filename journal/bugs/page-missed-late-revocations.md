# A fault's page did not show how it reached a job later on

**How it showed.** An outage revoked a job's window 11 s after it began. "Processes" said "No record matches", the job's link opened an earlier span, and the window was counted "in the fault's own epoch".

**Found by.** A tester of the second release, in a browser.

**Cause.** The page looked a second or three around the fault's start, but outages revoke windows as they reach them.

**Fix.** For a device's fault, both go by the records that name the fault.

**Test.** `TestAFaultLeadsToTheMomentAtWhichItReachedAJob`, in a browser.
