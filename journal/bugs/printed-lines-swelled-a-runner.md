# Printed lines swelled a runner

**How it showed.** An independent tester (a model) had a script print 3.9 million short lines and crash. Its resume took the shared runner from 100 to 841 MiB. Lines under a name with many slashes took it past 3 GiB.

**Cause.** A resume held every line, a table of their texts, and a pointer to each for every slash in its strand's name.

**Fix.** It keeps 16 bytes of hashes for a line. Only the lines that a skipped step shows again are held, which on a runner is only a notebook's, and they have one index.

**Test.** `TestAResumeHoldsFewBytesForEachLoggedLine`.

**Cost.** A resume still holds up to 64 MB of hashes, and the lines of a notebook's steps or of a helper, which `--memory` does not count.
