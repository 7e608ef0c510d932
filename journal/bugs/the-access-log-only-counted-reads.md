# The access log only counted reads

- **Showed.** After 1,000 lines of one user, it no longer said which jobs they had read.
- **Found by.** A second reader (a model).
- **Cause.** The summary of each ten minutes had only counts.
- **Fix.** It lists up to 20,000 `jobs` for each user, and gives the span of any others as `more_jobs_within`.
- **Test.** `TestReadsThatHadNoLineAreStillNamed`.
- **Cost and limits.** A node that crashes loses its last summary.
