# A leader with a failed disk stayed beside a cut link

**How it showed.** A leader's link to one of two followers was cut, and then its disk failed. No input was taken until it was killed.

**Found by.** An independent tester (a model), on real processes.

**Cause.** It looked for a replica that reaches more sound disks only if a follower's disk was sick. Followers replace a slow leader only by a majority, and one had no leader to find slow.

**Fix.** Its own disk starts that search too.

**Test.** `TestALeaderWithASickDiskAndACutLinkHandsOver`.
