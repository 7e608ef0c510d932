# A late archive passed for healthy

- **Found by.** An independent tester (a model).
- **Showed.** With a store that was slow but gave no error, `reprise cluster wait` said "healthy", and a restore lost 72 s.
- **Cause.** Only the archiver's errors were problems. A first fix warned after five minutes, since it measured from the last archived segment, and an idle one lasts a minute.
- **Fix.** The lag is how long the oldest missing segment has been due, by the cluster's time. That covers a slow store, a slow index and a stalled lane without a tail alike. Over 20 s on every running replica is a problem, and raises `RepriseArchiveBehind`.
  A node counts only the time for which it has seen the delay, so a start after a long stop is no problem.
- **Tests.** `TestALaneLagsUntilASegmentOrATailHasItsEntries`, `TestALaneIsBehindOnlyIfNoReplicaHasFoundItInTheArchive`.
- **Left.** A node of an earlier release reports no lag, and so hides that of its lanes.
