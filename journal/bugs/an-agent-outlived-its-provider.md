# An agent outlived its provider

**How it showed.** A Python provider with a pool of processes was killed. Its agent stayed the holder, so no standby took over and a restart was refused.

**Found by.** An independent tester (a model).

**Cause.** The agent stopped when its pipe closed, and the pool's worker had inherited that. An isolated device's keeper waited on its socket in the same way.

**Fix.** `reprise agent` also stops when its parent changes. Every child that Python forks closes the keepers' sockets. Linux's signal for a parent's death was rejected, since it comes when the starting thread ends.

**Tests.** `test_an_agent_ends_with_its_provider_though_a_child_of_that_has_its_pipes`, `test_nothing_of_a_simulator_outlives_its_provider`.

**Cost.** One more copy in memory of what a provider writes.
