# A script's command ran twice

- **Showed.** The tutorial's script ran on a device that counts its circuits. In 3 of 4 trials that killed the whole cluster with its agent, the device ran more than the script had asked for.
- **Cause.** An agent keeps nothing on disk, so after its restart the open commands get `outcome_unknown`. A session tries those again, and a script's sessions did too.
- **Fix.** A script gets that error, and nothing runs again unasked. `reprise rerun --continue` asks for it: the new job borrows everything but the batch whose outcome was lost. `reprise run --retry-unknown` asks in advance.
- **Cost.** A script that does not catch the error fails. A tight loop nearly always has a command open, so that is the usual result of an agent's restart. An outage that spares the agent costs nothing.
- **Not built.** An agent that noted each command's start on disk could tell those that never began, and one that kept its results could deliver them. That would leave only the running command unknown, at the price of a sync for each.
- **Test.** `test_script_crashes.py`.
