# Sixteen logouts locked a person out

- **Showed.** After 16 logins and logouts within a token's lifetime, `login` was refused, and no operator could help.
- **Found by.** An independent tester (a model).
- **Cause.** Revoked logins counted against the limit until they expired.
- **Fix.** From semantics 5, 240 of them do not. They are still kept, so that no late request brings one back.
- **Test.** `TestRevokedLoginsLeaveRoomUpToABound`.
