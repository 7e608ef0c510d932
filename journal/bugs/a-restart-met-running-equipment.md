# A restarted agent could meet equipment that was still at work

**How it showed.** A provider had not said `stops_within`, and its agent was killed in a booking of ten minutes. A standby left the device alone until the booking's end. A service manager's restart drove it after 5 s.

**Found by.** Reading the defaults.

**Cause.** The wait was asked for in a standby's claim. The last release promised only that "the new agent waits up to 5 s for the old one to stop its devices", and a plain start had kept that. But a dead agent stops nothing, and a job in a vendor's queue goes on.

**Fix.** What the equipment can do is now among the agent's terms, as `may_not_stop`, and the claim says nothing of it. Any start waits for the end of the windows that were not handed over, if its own terms or the last holder's have that.
Both count, since a start that no grid has answered states no terms, and nor does a holder of the last release. Simulated devices state 0 s, and the Python kit states 1 s if every device is a stock simulator of Qiskit's.
An isolated device is not taken to stop, since it may wait for a job elsewhere.

**Cost.** Without `stops_within`, a crash in an hour's booking idles the device for the rest of the hour. The kit says so when it starts. Until `cluster finalize`, the last release's rule holds.

**Tests.** `test_a_restart_leaves_a_device_alone_while_its_dead_agents_window_lasts`, `test_only_stock_simulators_say_by_themselves_that_they_stop`.
