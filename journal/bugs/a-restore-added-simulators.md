# A restore added simulators

**How it showed.** A cluster's only provider was acme. After a restore that founded its folder, acme was down and six devices of alpha and beta were up, so jobs got simulated shots unasked.

**Found by.** A tester, on the running system.

**Cause.** `--providers` kept the default that it has for a new cluster.

**Fix.** By default, the folder simulates only those of alpha and beta that have an agent in the archived grid. The command names every other provider, and says how to give it an agent or to simulate it.

**Test.** `TestARestoreSimulatesOnlyTheStockProvidersThatTheClusterHad`.

**Cost.** A drill of a cluster that simulates providers under other names must name them in `--providers`, as before. Jobs now wait for those devices.

**Rejected.** Simulating every provider of the archive. The journal does not say which devices are real, and simulated shots would then bear the name of real equipment.
