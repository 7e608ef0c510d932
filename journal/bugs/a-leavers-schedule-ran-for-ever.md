# A leaver's schedule ran for ever

**How it showed.** Someone who was removed at the identity provider never called again, so the cluster never heard of it. Their schedule went on charging their project.

**Found by.** A reading of the design.

**Cause.** The cluster can ask the provider [only when a login is used](../limits.md#a-leaver-who-never-calls-again).

**Fix.** In semantics 7, a schedule misses its times, and says why, once all its owner's logins have lapsed. That takes 30 idle days. A new login lets it go on. One that a plain token submitted runs while that token is valid, since an operator vouches for it.

**Rejected.** Ending the schedule: its owner may only be on leave. Pausing at the last logout: people log out of shared machines.

**Test.** `TestTheScheduleOfSomeoneWhoHasLeftStops`.

**Cost and what is left.** A member who stays away for over 30 days misses runs. A leaver's schedule still runs for those 30 days, and a job that never ends, such as a service, until it is cancelled.
