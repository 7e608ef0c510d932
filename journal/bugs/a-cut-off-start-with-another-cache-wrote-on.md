# A start that was cut off, with another cache, wrote on

**How it showed.** Found by reading. A first start lost the cluster, and the job was resumed in the same shared folder on another machine. The first script went on writing there until its next request.

**Cause.** A later start ends an earlier one through the cache, which two machines may not share.

**Fix.** A start that follows one with another cache puts a hidden link with its number into the folders for half a second. A start that has no answer from the cluster looks for that ten times a second.
A file that stayed would be seen by the script, and nobody knows when to remove it.

**Test.** `TestAStartThatIsCutOffHearsOfALaterOneWithAnotherCache`.

**Cost.** Half a second in such a resume. A command on another machine that is paused misses the link, and so does one that lost the cluster under a second before. NFS has not been tried.
