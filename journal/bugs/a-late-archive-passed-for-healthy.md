# A late archive passed for healthy

- **Found by.** An independent tester (a model).
- **Showed.** With a store that was slow but gave no error, `reprise cluster wait` said "healthy", and a restore lost 72 s.
- **Cause.** Only the archiver's errors were problems. A first fix warned after five minutes, since it measured from the last archived segment, and an idle one lasts a minute.
- **Fix.** The lag is how long the oldest missing segment has been due, by the cluster's time. That covers a slow store, a slow index and a stalled lane without a tail alike. Over 20 s on every running replica is a problem, and raises `RepriseArchiveBehind`.
  A replica that meets a long delay at once, as after its start or a long stop, reports nothing for 15 s. It used to count from its start, and a second tester showed that one restart then cleared the alert.
- **Tests.** `TestALaneLagsUntilASegmentOrATailHasItsEntries`, `TestALaneIsBehindOnlyIfNoReplicaHasFoundItInTheArchive`.
