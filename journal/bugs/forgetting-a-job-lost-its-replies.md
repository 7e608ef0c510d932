# Forgetting a job lost its replies

**How it showed.** Overloaded by short jobs, the benchmark ended with up to 58,000 replies missing, and passed.

**Found by.** A tester of the third release.

**What became of them.** We ran [short-jobs](../../workloads/other/short-jobs.json), with 3,000 or 4,500 jobs, on three cores. A build with probes looked up each missing reply in its job's log, and noted its session's state.

| Build | Inputs without a reply | Rejected, so owed none | Lost |
|---|---|---|---|
| The third release | 54,242; 108,321; 108,061 | 54,242; 104,410; 97,480 | 0; 3,911; 10,581 |
| With the gate | 62,310; 85,247; 102,673; 89,002; 77,474 | 59,182; 85,247; 102,673; 86,759; 77,087 | 3,128; 0; 0; 2,243; 387 |
| With the fix | 83,809; 79,145; 78,390 | all | 0; 0; 0 |

Most had reached their job after its end, and were logged as rejected. The first run of each of the first two rows had no probes. In the other runs, all 17,122 missing replies were in the logs, and were owed to Go sessions that took themselves to
have everything. So they were neither late nor told. No agent missed one. After the fix, each of the eight sessions still read the logs twice in every run. Every run failed the check of idle devices, as an overloaded one should, and all but one the check of containment, which found no cause for some agents' lapses.
A run of the third release with 10,000 jobs had not ended after two minutes, and was stopped.

**Cause.** An overloaded node ends its streams when it has not heard from a majority for 3 s. A session that has lost both streams reads the logs of its jobs, but `Forget` took a job off that list, and the benchmark forgets each job once it has a successor.
Of those replies, 12,579 were of jobs that were off the list. The jobs of the other 4,543 were on it. A message that was still queued at `Forget` put its job back, with a later epoch to read from; we infer that this was their cause, since they ended with the fix.
[A stale epoch](a-recovery-of-replies-stopped-short.md), which was fixed at the same time, could have had a part.

**Fix.** A session hears a job until the session ends. `Forget` frees only what sending needs, and the special cases for forgotten jobs are gone. `ReadReplies` looks jobs up side by side, and skips the logs of those that had ended before.

The benchmark fails on any missing reply, and its senders listen on through the checks, so that it can call each late, told or lost.

**Tests.** `TestAForgottenJobsRepliesAreReadFromTheLogOnce` and `TestAWithheldReplyFailsTheRunWhetherLateToldOrLost`.

**Cost.** A session keeps two numbers for each job that it has ever written to, and names all those jobs when it reads the logs, the latest first. To drop a job at its end would lose the later replies of its services.
