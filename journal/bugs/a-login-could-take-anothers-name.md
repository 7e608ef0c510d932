# A login could take another's name

**How it showed.** Ada had a plain token, or had left and been revoked. Anyone whom the provider then called `ada` logged in as her, and
could read and cancel her jobs. Providers give old names to new people, and some let people choose. No release had logins.

**Found by.** A second reading of [sign-on](../sign-on.md).

**Cause.** Only a login tied a name to anyone, and `token revoke --user` untied it.

**Fix.** A name stays with its holder, also after its tokens have lapsed. A first login takes it by showing one of its valid tokens, or
after `token revoke --user NAME --free-name`.

**Test.** `TestANameStaysWithItsHolderUntilItIsFreed`, and through a gateway, `TestGroupsGiveRolesAndProjects`.
