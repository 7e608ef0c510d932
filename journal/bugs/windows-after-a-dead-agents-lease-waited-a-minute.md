# Windows after a dead agent's lease waited a minute

**How it showed.** Under semantics 6, before its release, commands of windows that ended 5 to 14 s after their agent's death got `outcome_unknown` a minute later. They could not have run. Scripts failed, and devices stood idle after a standby had taken over.

**Found by.** An independent tester (a model), in [a check of the promises](../promise-check-10.md).

**Cause.** Silence now revokes windows after 14 s, by when these were over. An expired window was `missed` only if it began after the last seal's lease, although a quiet agent's lease stops about 3 s after its death.

**Fix.** The grid compares the window's start with its own agent's lease end, so those commands get `window_ended` as the window ends. That is safe whatever the agent's clock says: each schedule since the `AgentQuiet` carries the lease's end,
and the first that renews it sets the clock past the window. Earlier rules know neither terms nor `AgentQuiet`, so they are unchanged. The refund and the fault still come with the silence, the next start or the agent's lapse.

**Test.** `TestWindowsThatPassAfterADeadHoldersLeaseFailAtOnce`.

**Limits.** A window that starts before the lease stops may have run, and keeps `outcome_unknown`. A session whose turns last only a few seconds can use up its three attempts before the devices count as down, and then reports `window_ended`.
