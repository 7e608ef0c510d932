# Two operators at once corrupted the cluster's folder

**How it showed.** The same `add-journal` from two shells listed the node twice in `reprise.toml`, which no node or command could then read. Two of `cluster renew` left one's key beside the other's certificate. Both exited 0.

**Found by.** A tester, on the running system.

**Cause.** Nothing locked the folder, and a command went by what it had read at its start.

**Fix.** Each change holds a lock on the credentials folder, of the kind that a node has on its data folder, and reads again what it rests on. A journal node that is listed already is not listed again. A name that has just been issued, a step of `replace-authority` that has just been taken, and a second founding are refused.

**Tests.** `TestOperatorsWhoActAtOnceLeaveASoundFolder`, `TestOnlyOneOfSeveralFoundsACluster`.

**Cost.** A change waits for any other that is under way, and a command that was overtaken must be run again.

**What is left.** Over a network file system, the lock may hold only among one machine's commands.

**Rejected.** Holding the lock for a whole command. `add-journal` waits without limit for its node, and would hold up a `revoke`, or the `remove` that it needs.
