# Status calls leaked memory in followers, and slowed failover

**Found by.** An independent tester (a model).

**How it showed.** After millions of `GetCluster` calls, followers held 600 MiB more, and a failover took up to 9 s.

**Cause.** A follower remembers who has looked for the leader, to tell them when it leads. Each call came from a new temporary port.

**Fix.** It remembers only lasting ports. The other tables that are keyed by address hold only those already.

**Tests.** `TestAFollowerRemembersNoSingleRequest`.
