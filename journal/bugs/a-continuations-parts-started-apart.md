# A continuation's parts started apart

**How it showed.** With over 256 KiB of borrowed outcomes, a part that had its loan ran at once. Its messages to parts that still waited found no process, and the job succeeded with another result.

**Found by.** Independent testers (models), both the bug and what its first fix broke.

**Cause.** Each part ran at its own last instalment.

**Fix.** From semantics 5, each part's last instalment is empty, and comes once all have their loans. A message from another part counts as that instalment. The first fix saved those one by one, so 256 parts started over 0.8 s, and Ctrl-C could start only some. They are now saved together, whatever the caller does.

**Test.** `TestNoPartRunsBeforeAllHaveTheirLoans`.
