# A wait that a second restore ended was sent to another job

**How it showed.** `reprise status 38 --wait` ran on through two restores of one second. It rightly failed with `data_loss`, but added that job 38 was not affected, and that the same command waits again. That number was now another job's.

**Found by.** A tester of the fix for [two restores of one second](python-handle-of-a-lost-job.md), on the running system.

**Cause.** The advice went by `ErrRecovered`, which the Go client gave only when the cluster's number rose.

**Fix.** It goes by the code, `data_loss`.

**Test.** `TestAWaitThatAnotherRestoreEndsIsNotToBeRepeated`.

**The Go client itself.** It promises `ErrRecovered` after a restore, so a program could make the same mistake. It now gives that for `data_loss` from a node with a lower number too, and says to open a new client.
`TestARestoreWithALowerNumberIsErrRecoveredToo` shows it.

**Cost.** None.
