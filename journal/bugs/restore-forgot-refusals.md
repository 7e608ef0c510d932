# A restore let revoked keys and removed nodes back in

**How it showed.** A cluster that was restored with its old credentials admitted both.

**Found by.** A tester of the second release.

**Cause.** The new topology came from the configuration alone.

**Fix.** Both lists are carried over if the authority is older than the history's end, and a configuration that names a removed journal node is then refused. A newer authority cannot have issued the old keys.

**Tests.** `TestARestoreUnderTheSameAuthorityRefusesWhatWasRefused`.

**Cost.** Credentials that were made in advance count as the old ones. A refusal that was not yet archived is lost.
