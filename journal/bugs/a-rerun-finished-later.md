# An unchanged rerun finished later, with another result

**How it showed.** Two parts counted timeouts, and told each other of each. After `reprise finish`, the job returned 2013 and its rerun 2014, in 23 of 30 jobs with epochs of 2 ms.

**Found by.** A tester, on the running system.

**Cause.** The grid says that a job has drained on its parts' earlier reports, so a timer may have sent another message by then. The rerun dropped that decision, and waited until nothing was under way.

**Fix.** It takes the recorded decision if its parts have sent each other what the job's did, and were idle in the same epochs.

**Test.** `TestPartsThatKeepTalkingFinishWhenTheJobsDid`.

**Cost.** None.
