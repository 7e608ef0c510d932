# A fault that listed a job after its end left out those who had taken its result

- **Found by** seed 2701100213770. A member ended in epoch 45, and its array in 53. The member joined a handover's fault in epoch 220, when its lost time was made good, and the array was not listed.
- **Cause.** A fault was passed only to plans that were still open. The simulator's check excused that for a fault which arose after the job's end, so it saw only the handover, whose fault is older than its news. Every late lapse had the same hole, and so had a dependent that had started, its members, and a retry.
- **A second hole**, found by reading. A busy grid forgot an ended job after 10 s, but an agent's silence is noticed only after 14. The job was then neither listed nor refunded.
- **Fix.** From semantics 7, a job that enters a scope after its end passes the fault to its array, and to every job that names it as a source, with their members (`grid/takers.go`). Each of those ends later than it does, so the grid still has them. A job that had a window is kept for the 19 s in which news can come, unless ended jobs fill 32 MiB. The check no longer excuses anything under these rules.
- **Rejected.** Listing jobs as their windows pass during a handover would have cleared the seed, and left the lapses, of which the grid learns only afterwards. Holding back a job's result until its agent has confirmed would delay every dependent by a lease.
- **Tests.** `TestALapseThatIsToldLateReachesAllWhoTookTheResult` listed only the member before, and `TestABusyGridKeepsAJobWhileItsAgentMayReportLostTime` nobody.
