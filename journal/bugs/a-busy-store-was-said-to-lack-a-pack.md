# A busy store was said to lack a pack

**How it showed.** On a crowded machine, `reprise cluster wait` said by turns that each journal node "has yet to fetch 1 packs", also of nodes that had never been down.

**Found by.** An independent tester (a model), [tracing the outside checker's failures](../checker-failures.md).

**Cause.** A store that does not answer within 300 ms counts as lacking one pack, so that `may-stop` does not rely on it. It waits for its own syncs, which took up to 570 ms. The status gave that count as a fact.

**Fix.** A count of one now reads "has yet to fetch a pack, or is too busy to say". No message between nodes changed.

**Test.** `TestANodeMayStopOnlyIfTheOthersCanDoWithoutIt` in `internal/journal/reshape`.

**What remains.** The status cannot tell the two apart, and either keeps `cluster wait` waiting.
