# A repeated report of wrong sends reached jobs outside the first one's scope

**How it showed.** The first containment test failed for a `divergence` fault that marked some jobs: without the fault, another job's records changed. No release had this.

**Found by.** The first containment test.

**Cause.** Each replica reports the wrong sends that it finds, grouped in its own way. The grid logged a report if it was news for any of its jobs, and then put all of them in the scope.
So with one fault deleted, a later report became news, and marked a second time a job that the deleted fault had never touched. The simulator deleted no `divergence` fault, so it could not see this.

**Fix.** A fault's scope has only the jobs for which the report is news.

**Test.** The simulator now runs both containment tests on every `divergence` fault that names a job, as in `TestWhatAWrongCopySentAloneIsAFault`. See also the grid's transcript `mismatches.txt`.
