# `init` and `up` overwrote the only keys

**How it showed.** In a folder that lacked `reprise.toml`, both replaced `ca.key`, `signing.key` and `client.json`, and exited 0.

**Found by.** A tester of the second release.

**Cause.** They looked only for that file.

**Fix.** They refuse a folder with credentials, a `client.json` or a node's data. The file is written first, as `reprise.toml.founding`, and renamed last, so the remains of an interrupted founding can be told from a cluster's.

**Tests.** `TestFoundingReplacesNothing`, `TestAnInterruptedFoundingCanBeRepeated`.
