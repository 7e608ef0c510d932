# `reprise send` without a value sent empty bytes

**How it showed.** The help says that the job receives None, and it received `b""`.

**Found by.** A tester, on the running system.

**Cause.** The command sent no payload, which the API takes as empty raw bytes.

**Fix.** It sends JSON's `null`. The API is as it was.

**Test.** `TestOneCluster`, where a job is messaged, followed and ended.

**Cost.** A script that wants empty bytes needs `send JOB '' --raw`.
