# A logout left its refresh token valid

- **Showed.** Whoever had an old login file and the journal could use it at the provider.
- **Found by.** A second reader (a model).
- **Cause.** Only the cluster's token was revoked.
- **Fix.** `LogOut` takes the renewal key, and the gateway revokes the refresh token by RFC 7009 if the provider's metadata has an endpoint.
- **Test.** `TestTheLastLogoutEndsItsRefreshTokenAndNoneLocksAPersonOut`.
- **Cost and limits.** It does so only for a person's last renewable login, since a provider may end the others with it, which would pause their schedules. A failure is logged at the node, which tries again for about a day, unless it stops or the person logs in again.
