# A job's page showed false commands

**How it showed.** A script's arguments lost their quotes, a program with an argument named `script` was drawn as one, a reader was told to cancel, and all heirs were called replacements.

**Found by.** An independent tester (a model).

**Cause.** The page had its own, looser test for a script, and did not know its reader.

**Fix.** It tests as the cluster does, quotes each word, and offers only what its reader may do.

**Test.** `TestAJobsPageShowsItsArgumentsAndOnlyCommandsThatWouldWork`, `TestPageFollowsAScriptThroughItsIncarnations`.
