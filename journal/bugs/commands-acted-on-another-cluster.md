# `remove` and `revoke` acted on another cluster

**How it showed.** With `REPRISE_CONFIG` set and `--dir` forgotten, they changed the trial cluster in `./.reprise`, and exited 0.

**Found by.** A tester of the second release.

**Cause.** Commands with `--dir` used that folder's `client.json`, whatever the environment said.

**Fix.** They refuse if `--config` or `REPRISE_CONFIG` shares neither an authority nor a cluster key with the folder.

**Test.** `TestCommandsLeaveAnotherClusterAlone`.
