# A damaged newest segment stopped the archive

**How it showed.** One byte was flipped at the end of a lane's newest archived object. That lane was not archived again until `keep_local` had passed or a node restarted, and `reprise cluster` asked for a backup although every log had the entries.

**Found by.** A tester, on the running system.

**Cause.** An upload begins from the ledger at the end of the segment before, which it reads from the archive. Only letting a segment go mended it.

**Fix.** Before an upload, the node confirms the segment before, and writes it again if its receipt or its ledger is lost or damaged; and so on backwards. If the log has let that segment go, its snapshot has the same ledger, so the node goes on from that and logs a warning. That case had stopped the lane's archiving for good.

**Test.** `TestDamageToTheNewestSegmentsStopsNoArchiving`.

**Cost.** A few more small reads for each upload.

**Rejected.** Stepping the count of archived segments back on any damage. A failure with another cause would come and go in `reprise cluster`.
