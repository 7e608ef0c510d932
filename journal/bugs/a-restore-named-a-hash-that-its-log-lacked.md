# A restore named a hash that its log lacked

- **Found by.** Seeds 2701092201818 and 2701092201928 of the lineages' generator.
- **Showed.** Beside a [stalled lane](../stalled-lanes.md), a restore said that its history was verified through an epoch, and the new log's hashes ended earlier. The new cluster would have hashed those epochs again, with nothing to compare them with.
- **Cause.** One entry holds several hashes. The fitting cuts whole entries, and this one also had hashes that rested on the stalled lane's lost end.
- **Fix.** If the fitting would cut that hash, the restore ends with the verified epoch, which keeps a part of the entry. Lane 0 would have ended at that entry anyway.
- **A wrong guess.** We first took the checker for outdated, as such a log may have later hashes. A check that allowed those still failed, and the checker is unchanged.
- **Test.** `TestARestoreBesideAStallKeepsTheHashThatItNames`.
