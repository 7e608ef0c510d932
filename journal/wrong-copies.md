# A wrong copy that dies before it is caught

The first output wins, so a copy with bad memory can have a wrong crossing stamped before its digests are compared. The starting
design answered that with a divergence fault, journaled when the copy is outvoted, which turns those stamps into recorded inputs.

**Seed 113 of the first 600 simulator seeds broke it.** One copy was corrupted, its crossing was stamped, and a power cut took the
copy before it reported. Two fresh copies then agreed with each other, their correct crossing was dropped as a duplicate, and the hash
was chained. Full replay derived other bytes than the stamp: a divergence with no record. We had thought of the loser as something
that stays to be judged. But bad memory and a crash are likely to come together.

| Option | Why not |
|---|---|
| Stamp a crossing only when both copies have sent it | Every call then waits for the slower worker, which is what two copies are there to avoid |
| The destination compares a duplicate with what it stamped | Misses an extra crossing that no right copy ever sends, and may find out after the hash is chained |
| Cover the last epochs of every copy that disappears | Every move and restart would turn derived crossings into recorded ones, and a new leader does not know which copies there were |
| **Balance each epoch** | Chosen |

Each crossing has a 64-bit mark over its source, destination, number and content. Copies agree on the sum of the marks that they sent
in each epoch, as one more digest. Each lane subtracts the marks that it stamped. Once an epoch has settled, the sum over all lanes is
zero unless some stamp is not what the agreed copies sent. The control leader checks that before it chains the epoch, and otherwise
journals a divergence that covers the epoch's crossings. It costs 8 bytes for each lane and epoch.

We expected to pay for it in telemetry lag, since hashes now wait for the settled epoch to go round. Workers therefore report every
50 ms while they are busy. The lag at the end of `corvane` was 129 to 190 ms in six runs.

Seed 113 passes, and is kept.
