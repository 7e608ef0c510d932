# A new folder still lacks some of steps' updates

**How it showed.** A resume among copies of the job's first files succeeded with only the last row. The steps had appended and sorted, used a pool's thread, or changed a database that was over 16 MiB or stayed open.

**Found by.** An independent tester (a model).

**Cause.** By reading, the step's record lacks the file's hash from before the step in those cases.

**Fix.** None beyond [the one for plain updates](a-fresh-copy-lost-steps-updates.md).

**Test.** None is marked.
