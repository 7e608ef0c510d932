# Two runs began with the same seal

**How it showed.** In fresh seeds 2701101003949 and 2701101004457, a lineage's archived inputs did not give its hash. In the second, a restore had taken them.

**Cause.** Folders were put back without a recovery, and both runs started with clocks that were behind. Such a start seals exactly a second after the last epoch, so both made the same seal.
[The archive's checks](two-runs-met-in-one-lineage.md) took a shared seal for proof that the runs had not parted yet.

| Seed | What was believed | Fix |
|---|---|---|
| The first | What that seal calls hashed was so in both runs. But a data lane was behind, and one run hashed its epochs before that seal. | An archive's end is checked from the last seal whose time a clock has set. |
| The second | The segment before an upload shows any difference. But it held only that seal's marker, and the runs differed in the one before. | A replica compares the ends of the segments back to what that timed seal calls hashed, four at most. |

| Other option | Verdict |
|---|---|
| Compare whole seals, not their times | It would clear the first seed. In the second they were the same in every byte. |
| Add a random nanosecond to such a start | Runs of the last release would still meet, and a lane that is behind shares timed seals too. |

**Cost.** None while hashes keep up. While a stalled lane holds them back, an upload reads the ends of four segments, not one.

**Tests.** `TestTwoRunsThatSealTheSameTimeAreNotJoined`, `TestNorFromOneThatASegmentWithTheSameBytesFollows`.
