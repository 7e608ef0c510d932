# A member escaped her project's quota by logging out

**How it showed.** Her plain token's booking of an hour got `quota`. After `reprise logout` it was granted.

**Found by.** An independent tester (a model).

**Cause.** A fix for leavers charged a plain token's jobs to their owner's own name while no login was valid, and that name has no limit.

**Fix.** That part of the fix is undone.

**Test.** `TestALogoutTakesAProjectsResultsButNotItsQuotaFromAPlainToken`.

**Cost.** A leaver's plain token charges their last project until `token revoke --user`, unless the provider has refused a login of theirs: without a login to renew, the cluster cannot tell a leaver from a member who has logged out. `TestASilentLeaversPlainTokenChargesNoProject` is marked for it.
