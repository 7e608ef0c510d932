# A crash lost the summary of reads

**How it showed.** Past a thousand lines, a user's reads of others' jobs were [only summed up](the-access-log-only-counted-reads.md) every ten minutes. A node that crashed left no trace of them.

**Found by.** A reading of the design.

**Cause.** The summary waited in memory.

**Fix.** Every two seconds, a node writes the owners and jobs that no line has named yet. Mere repeats, and refusals, still wait for the period's end, so no caller can raise the log's pace by repeating.

**Test.** `TestAReadIsNamedWithinSecondsAndItsRepeatsAreNot`.

**Cost and what is left.** More lines while someone reads thousands of jobs. A crash loses two seconds of them, and the counts of repeats.
