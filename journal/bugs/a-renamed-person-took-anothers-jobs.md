# A renamed person took another's jobs

**How it showed.** Ada renamed herself `bob` at the provider, and read jobs that were submitted for him or shared with him. As `chem` she charged that project.

**Found by.** An independent tester (a model).

**Cause.** One subject could take many names, and only tokens kept a name.

**Fix.** A person keeps their first name. One that owns jobs, is a project's or is another issuer's needs its own token, or `--free-name`. The catalog says who owns jobs, so those of earlier releases count.

**Test.** `TestAPersonHasOneNameAndTakesNoneInUse` and `TestGroupsGiveRolesAndProjects`.
