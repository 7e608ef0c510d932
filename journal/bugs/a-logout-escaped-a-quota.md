# A member escaped her project's quota by logging out

**How it showed.** Her plain token's booking of an hour got `quota`. After `reprise logout` it was granted.

**Found by.** An independent tester (a model).

**Cause.** A fix for leavers charged a plain token's jobs to their owner's own name while no login was valid, and that name has no limit.

**Fix.** That part of the fix is undone. Such a submission [is refused](a-leavers-jobs-kept-their-project.md).

**Test.** `TestASilentLeaversPlainTokenChargesNoProject`.
