# A member with many tags could not be unshared

**How it showed.** A member that had its array's tags beside its own had over 64, and every later amendment was refused, an `unshare` too.

**Found by.** An independent tester (a model).

**Cause.** The limit was checked on the sum, also where the amendment added none. Members' inheriting of tags brought this.

**Fix.** An amendment may keep as many tags as the job has.

**Test.** `TestAMemberWithItsArraysTagsBesideItsOwnCanBeUnshared`.
