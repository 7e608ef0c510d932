# A plain token kept a leaver's projects

**How it showed.** Someone who had left a group used only a plain token. They still read the project's jobs, and charged it.

**Found by.** A reader of the design (a model).

**Cause.** Only a login's renewal learns of groups, and the last answer held for every token of that name.

**Fix.** A plain token has a login's projects only while one of that person's logins is valid. Projects whose quota names the person are not affected.

**Test.** `TestAPlainTokenHasALoginsProjectsOnlyWhileThatIsValid`.

**Cost.** Unattended programs need the person among the quota's members. A job that names no project is still charged to the last login's.
