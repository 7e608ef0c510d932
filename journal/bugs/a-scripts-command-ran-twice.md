# A script's command ran twice

- **Showed.** The tutorial's script ran on a device that counts its circuits. In 3 of 4 trials that killed the whole cluster with its agent, the device ran more than the script had asked for. So it did in 2 of 16 that paused them.
- **Cause.** An agent keeps nothing on disk, so after its restart the open commands get `outcome_unknown`. After 5 s without news it stops a running command with a timeout, though the device may have finished. A session tries both again, and a script's sessions did too.
- **Fix.** The agent marks that timeout by its key. A script gets `outcome_unknown` in both cases, and nothing runs again unasked. `reprise rerun --continue` asks for it: the new job borrows everything but the batch whose outcome was lost. `reprise run --retry-unknown` asks in advance.
- **Cost.** A script that does not catch the error fails. The tutorial's failed in 12 of 16 trials that killed the agent with the cluster, and in 3 of 16 that paused them. An outage that spares the agent fails only a command that runs 5 s into it.
- **Limit.** A script's session still retries a command that the device itself failed or timed out, or that its window's end cut off.
- **Not built.** An agent that noted each command's start on disk could tell those that never began, and one that kept its results could deliver them. That would leave only the running command unknown, at the price of a sync for each.
- **Test.** `test_script_crashes.py`.
