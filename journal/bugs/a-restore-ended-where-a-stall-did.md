# While a stall's backlog was archived, a restore ended where the stall did

**How it showed.** A lane returned from a long stall, and the site was lost some time later. The sound lanes lost all that they had done since its return.

**Found by.** An independent tester (a model).

**Cause.** The lane closes a segment for each 5 s of the stall, and archives them one by one. Hashes begin again at once, and rest on its last.

**Fix.** While three or more small segments wait, the replica that uploads them also writes its whole committed log as a tail, every few seconds. A restore already takes a tail that later segments overlap, so no format changes.
A backlog of over 32 MiB, or 1 MiB a segment, gets none: bandwidth holds that up, and a tail would add to it.

**Rejected.** Longer segments for a lane that catches up. Their ends follow from the entries, which do not show who is behind.

**Tests.** `TestABacklogOfSmallSegmentsIsInATailBeforeTheLastOfThemIsArchived`, and `TestEachCopyOfAnArchiveRestoresTheLanesBesideAStall`, which draws stalls of up to 70 s beside stores of up to 0.2 s.

**Cost.** A backlog is stored again in each of its tails, until the horizon passes them.

**Left.** Lane 0 has no tails. So a cluster that is restored with a long stall in it has no backup of its own inputs until it has archived that stall again.
