# A paused replica held up submissions

**How it showed.** With a follower of lane 0 paused, a submission with a request id took 2 s at a node without that lane. A caller who gave up sooner never got through.

**Found by.** A tester of the second release.

**Cause.** The id was looked up at one replica at a time, with 2 s of patience, and a caller who left took the lesson along.

**Fix.** A replica sends a sign of life within 100 ms, and a journal node passes on to the next after 300 ms. One that has failed is asked last and
given the full 2 s, since it may only be far away. Asking two at once would have doubled heavy reads under load.

**Test.** `TestAJournalNodeSoonPassesOverASilentReplicaAndThenWaitsForIt`.

**Cost.** Nodes more than 200 ms apart waste 300 ms on each replica every 5 s. A read of the latest epoch still waits 2 s.
