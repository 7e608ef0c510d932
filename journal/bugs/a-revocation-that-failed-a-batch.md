# A revocation that failed a whole batch

**How it showed.** When the token that carried a batch was revoked, other researchers' calls in it were told that theirs was.

**Found by.** A tester of the second release.

**Cause.** Each call's context took the batch's cause.

**Fix.** A call with its own token ends with the batch, as `unavailable`, which clients retry.

**Tests.** `TestOnesRevocationFailsNoOtherCallOfABatch`.

**Cost.** None.
