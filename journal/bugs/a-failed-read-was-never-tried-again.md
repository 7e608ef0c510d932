# One failed read kept a sole replica from filling a newcomer

**How it showed.** After a passing error, such as too many open files, an entry counted as damaged until a peer supplied it. A sole replica has none.

**Found by.** An independent tester (a model), by reading.

**Cause.** Only a patch cleared the record, and nothing read the entry again.

**Fix.** If no peer has supplied it in half a second, the replica reads it again, and a good read clears the record.

**Test.** `TestAReadThatFailedOnceKeepsNoNewcomerEmpty`.
