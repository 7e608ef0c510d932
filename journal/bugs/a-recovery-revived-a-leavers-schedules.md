# A recovery revived a leaver's schedules

**How it showed.** A recovery gave up a `token revoke --user`. The archive's notices revoked the tokens again, but the schedules ran on.

**Found by.** An independent tester (a model).

**Cause.** The notice told only of a token.

**Fix.** It says that the user went with it, and the node that repeats it repeats both.

**Test.** `TestARepeatedRevocationOfAUserEndsTheirSchedules`.
