# One worker's misplaced digest outvoted two sound workers

## What happened

On a real cluster, one worker of three was built to report one digest of a list under epoch 0. The leader took its whole report as agreed, outvoted copies over 900 times in 40 s,
and journaled no further digest of those shards. Two of three jobs lost records from their logs, and did not replay to their hashes. Their replies and results were right, since the gate is a separate check.

## Cause

The leader searches a copy's digests by epoch, and trusted the copy to have sorted them. Two runs agree up to the epoch before their first difference, and the epoch before 0 is the last of all.
With any other early epoch, the search could let wrong digests in beside the agreed ones. The answer about one cell's progress had the same flaw.

The simulator flips bits in reports, but a single flip almost never makes an epoch 0.

## Fix

The leader sorts what a copy reports, and keeps only the epochs that the report covers. A misplaced digest is then a difference like another, and its worker loses the vote. So does one whose report cannot be decoded.
`TestDigestsOutOfOrderAreNeverAgreed` draws 2,000 such reports, and failed at the fifth.
