# A leaver's plain token and jobs kept their project

- **Showed.** After her logout, her plain token's jobs charged her last project by default, and a job that waited took a result that was shared with it.
- **Found by.** An independent tester (a model).
- **Cause.** Only queries and named projects asked whether a login was still valid.
- **Fix.** A gateway refuses a plain token's submission if a project would pay that only a login gave its owner, and no login is valid. [Another payer would not do.](a-logout-escaped-a-quota.md) It also refuses one whose owner the identity provider has refused, who would otherwise have had no quota at all.
  From semantics 5, a plain token's job takes results through such projects only while a login is valid. From semantics 6, a login's job does so only until its owner's last login ends.
- **Rejected.** Refusing every plain token of a person without a valid login would stop unattended programs that take nothing from a login. Holding a login's jobs to a *valid* login would refuse a job that waits for two hours while its owner is idle.
- **Tests.** `TestASilentLeaversPlainTokenChargesNoProject`, `TestTheLastLogoutTakesAProjectsResultsFromWaitingJobs` and `TestAJobKeepsALoginsProjectsUntilItsOwnersLastLoginEnds`.
- **Cost and limits.** With sign-on, each submission by a plain token asks the grid once more. An unattended program's owner must be listed in the project's quota. Jobs and schedules that exist go on charging their project until `token revoke --user`: without a renewal, a leaver looks like a member who is idle.
