# The jobs of a leaver's plain token kept their project

- **Showed.** After her logout, they charged her last project by default, and one that waited took a result that was shared with it.
- **Found by.** An independent tester (a model).
- **Cause.** Only queries and named projects asked whether a login was still valid.
- **Fix.** From semantics 5, a dependent's right to a result follows the same rule, by the token that submitted the job.
- **Test.** `TestALogoutTakesAProjectsResultsButNotItsQuotaFromAPlainToken`.
- **Cost and limits.** Such a job still charges that project, since [the other choice is worse](a-logout-escaped-a-quota.md). A job that a login submitted keeps its projects until a refusal or `token revoke --user`: without a renewal, a leaver looks like a member who is idle.
