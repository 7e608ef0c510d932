# An emptied parent passed for one that was given up

**How it showed.** A cluster was rewound, or restored with `--no-copy`, and later recovered. Once its horizon had passed the recovery, no move deleted the parent's files, and a restore asked which of several histories to take.

**Found by.** An independent tester (a model).

**Cause.** The emptied parent could still be read as far as it inherits. Its heir's hash of that epoch had expired, which counted as a fork.

**Fix.** Where the hashes can no longer be compared, the heir's record says whether it continues the ancestor.

**Test.** `TestAnEmptiedParentThatStillReadsIsNoHistoryOfItsOwn`.
