# The way back from an upgrade ended the archive

**How it showed.** An operator copied the stopped folders, upgraded, and went back to the copies, as the guide said. No lane was archived again: "holds another cluster's journal; give each cluster its own archive". A new archive was refused once `keep_local` had passed, and a restore returned the run that had been given up.

**Found by.** A tester, on the running system.

**Cause.** The guide left out that the archive must be copied too. Only a later era may fork an archive, and a return to copies begins none.

**Fix.** The guide's "Going back" has the archive copied, and says how to take the other run out of a copy if it was not. The error points there. That loses nothing, since a log lets go only of segments that it has found to be its own, and so still has each lane from the first that differs.

**Not chosen.** Forking without an operator's word would let a forgotten image of the cluster take the archive from the real one. `--accept-loss` begins an era, but terminates every job that holds a window.

**Test.** `TestALaneThatWasPutBackIsArchivedAgainAsItsProblemAdvises`. On real processes, from ed40cd2, the steps worked under that release and under this one, also when the other run had used `--accept-loss`. A node with an empty disk then caught up, and a restore had every job of the run that was kept.

**Cost.** None. Until the steps are taken, a restore still returns the other run: nothing in the archive says that it was given up.
