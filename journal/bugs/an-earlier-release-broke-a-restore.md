# Nodes of an earlier release broke a restored cluster

**How it showed.** A cluster of the last release was restored by this one, under its own addresses and credentials. Some machines then started with their old executables and folders.

- A journal node that had not been restored won the election, and appended the old history to the restored logs. Both restored nodes exited with `epoch 59 follows epoch 57`.
- Workers testified to entries past the restored logs' end. No lane started, and the nodes advised `--accept-loss`. Upgrading the workers did not help until the journal nodes restarted too.

**Found by.** A tester of the fix for [commands that ran again](command-runs-again-after-a-recovery.md), on the running system.

**Cause.** Only [introductions](../identity.md) keep the two sides of a restore apart, and no earlier release sends one.

**Fix.** A restore that names the cluster also puts semantics 3 in force, so no earlier release has a part in it. Its nodes now refuse every message of a journal node that has not introduced itself, and a worker's testimony, and log why.
Such a worker is still fed, so it stops and says that it must be upgraded.

**Test.** `TestAnEarlierReleasesNodesCannotSpeakForTheHistoryBeforeARestore`, which fails with either half of the fix taken out. The cases above pass on real processes, and so does the upgrade under load of a cluster that the last release restored.

**Cost and limit.** The old journal node cannot be told to stop. The others wait for it as for one that is down, until it has this release and an empty folder.
