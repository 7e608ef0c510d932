# `up` waited for a removed agent

**How it showed.** After a provider's agent was replaced, every `reprise up` waited two minutes and failed with `6 of 9 devices are registered`, on a healthy cluster.

**Found by.** A tester, on the running system.

**Cause.** `up` counted the devices of every `[[agent]]` in `reprise.toml`, and `cluster remove` leaves the entry there.

**Fix.** It counts only the agents that it starts.

**Test.** `TestUpDoesNotWaitForTheDevicesOfARemovedAgent`.
