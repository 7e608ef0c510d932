# A restore left no operator

- **Found by** an independent tester (a model).
- **How it showed.** After a restore, no operator's token was valid.
- **Cause.** A revocation's notice reached the archive, and the grant of the token that took over did not.
- **Fix.** Such a restore is refused before it writes anything, and asks for a new `operator_token_hash`.
- **Test.** `TestARestoreThatWouldLeaveNoOperatorAsksForANewToken`
- **Limit.** Tokens that expire do not count.
