# A pool's program left its draft

**How it showed.** A pool's task had a shell write a file and then rename it. After a kill between the two, and a resume, the folder had the file under both names.

**Found by.** The generated test, once in about 1,100 scripts.

**Cause.** A resume clears a name that its script has made and given up again. Only the first process listens for those, and it began to when it started a program itself.

**Fix.** It also begins when it forks.

**Test.** `test_a_draft_that_a_pools_program_had_left_goes`

**Limits.** A pool whose workers are spawned, and not forked, can still leave such a file. Nothing is lost by it.
