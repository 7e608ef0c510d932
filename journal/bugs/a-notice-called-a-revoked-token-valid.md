# A notice called a revoked token valid

- **Found by** running an earlier bug's case again.
- **How it showed.** After `token revoke --user` of an operator, a restore of an earlier history took that token again.
- **Cause.** The notice had the token as it was before its revocation, and nodes took an operator's as it stood.
- **Fix.** Every token that is read from a notice counts as revoked.
- **Test.** `TestARestoredArchiveInheritsRevocations`
