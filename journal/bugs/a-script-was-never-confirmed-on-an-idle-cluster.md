# A script's state was never confirmed on an idle cluster

**How it showed.** With nothing else running, `reprise status` of a live script always said "its log is slow to read ... ask again". Asking again did not help.

**Found by.** An independent tester (a model), who first blamed a restore that had just taken place. `TestAScriptsStateIsNotConfirmedWithoutALookAtItsLog` also failed 3 of 10 runs on busy cores.

**Cause.** A status [waits for the present epoch's hash](an-interrupted-script-read-as-running.md), and gave up after 0.5 s. That hash takes three epochs, or four in a few clusters, and idle epochs last 0.5 s each. The tests asked while the cluster was still busy.

| Option | Result |
|---|---|
| Wait 1.2 s | Three of eight answers were still not confirmed. |
| Wait for three idle epochs and 0.2 s | All of twelve were confirmed in one cluster. But in 3 of 35 others, the hash took up to 2 s, and most answers were not. What sets those apart is not known. |
| Wait for four and 0.3 s | Chosen. All of 100 were confirmed, in 20 clusters. |
| Take slow epochs as proof that nothing is new | Not tried. A slow disk makes slow epochs too. |
| Have the question wake the cluster | Not tried. It would be quickest, but needs a new message between nodes, and a client that polls would keep the cluster busy for days. |

**Cost.** On an idle cluster, such a status takes about 1.3 s in place of 0.55 s. While the job's lane is down, it takes up to 2.5 s in place of 1 s. A busy cluster answers as before.

**Test.** `TestAScriptsStateIsConfirmedOnAnIdleCluster` wants five confirmed answers in a row. With three epochs it failed 1 run of 20.
