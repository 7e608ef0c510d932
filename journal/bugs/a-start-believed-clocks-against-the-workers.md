# A start believed clocks that the workers contradicted

**How it showed.** If most of lane 0's clocks were a day ahead at a start, logical time jumped to them for good, although every other machine was right.

**Found by.** A reading of the design.

**Cause.** Other machines' clocks only broke a tie between the replicas'.

**Fix.** If most of at least two workers' machines read over a minute less, and not less than the last seal, the start goes on from their time. It is then in doubt, as after any step of the clocks: devices idle, `reprise cluster` says why, and the jump waits for a hundredth of the gap or for `accept-clocks`.

| Rejected | Why |
|---|---|
| A veto without end | The workers may be the ones that are wrong. |
| A veto at the founding | Workers that are years behind would idle a new cluster for days. |
| Agents' clocks | A provider must not be able to idle the others' devices. |
| To wait for the workers | Every start would take longer, and a cluster may have none up. |

**Test.** `TestWorkersClocksKeepAStartFromBelievingClocksThatAreAhead`. It has not been run on real machines.

**Left.** Only workers that are heard before the first seal count, and they report every 250 ms until then.
