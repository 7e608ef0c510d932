# An heir of a young lineage was never archived

**How it showed.** After five recoveries, a cluster said that its own archive "holds another cluster's journal", and archived nothing.

**Found by.** [The generator](../lineage-generator.md), with seed 2701091702488.

**Cause.** It takes three lineages. The first had archived less than it began with, so it was read *as it began*, which is more of its parent than it inherits. The second went back to the archive from that, and never reached the archive itself.
The third went on from the second's logs, and looked for their start in the first. But an origin's list of ancestors did not keep how each had been read, so it looked at the first as it is, which lacks those segments.

**Fix.** The list keeps `as_begun`. For folders of earlier releases, a search that fails is tried again that way, so a cluster that is stuck goes on.

**Test.** `TestAnHeirFindsWhatItsParentTookFromAYoungLineage`. The seed passes with this fix alone, but takes another path under semantics 6, so the test builds the three lineages itself.
