# Results straight to their part

A split `wide` job paid four commits for each route: its result went to the part that held the window, then to the entry's part, then out and on.
At ten times Corvane's load that made it the slowest class ([scale](scale.md)). With `book(..., spread=True)` the agent sends each result to part `key % parts`, and the route takes three.
A split `stream` job takes one, and stamps nothing.

## How another part judges a result

| Option | Verdict |
|---|---|
| Tell each part once which agents to trust | It could not reject the results of one revoked window. |
| The holder tells the other parts | A commit later than the agent hears, so the first results would be rejected. |
| The grid tells every part, in the epoch of the grant and of the revocation | Chosen. It costs a small decision for each part and window, which the holder pays for in fuel. |

The simulator found one fault. A driver is told that a window's next so many results are saved, and lanes acknowledge in any order, so it was told of a result that
was then lost. The agent now reports only an unbroken run.

## How many parts

`corvane`'s wide job at scale 4, on the bare grid and cells, before the price of crossing bytes was cut. Times are from a machine with a load average of 70.

| Parts | Fuel for a message | The busiest part's | µs for a message | Stamps for an input | Bytes for an input |
|---|---|---|---|---|---|
| 1 | 1,456 | 1,456 | 4.5 | 0 | 0 |
| 2 | 2,391 | 1,196 | 6.7 | 2.0 | 1,358 |
| 4 | 3,001 | 753 | 6.2 | 9.1 | 2,217 |
| 6 | 3,298 | 554 | 6.1 | 14.6 | 2,574 |
| 16 | 3,921 | 250 | 8.1 | 29.1 | 3,224 |

We set out to use as few parts as a core's fuel allows. But time runs out before fuel does: a job of 18,800 processes misses the cache, and took three times its fuel here.
Parts of 0.4 of a core by the estimate backed up for 100 to 600 ms on slow virtual machines. Most of the cost comes with the first split, so a job stays whole up to 0.6, and is then cut to 0.12.

That suits routes that cross at most twice. A random workload had a pipeline of 271 stages, dealt out to its parts in pairs, and its route p99 was 33 s. The estimate had also forgotten that
95% of its results were noisy. Pipelines are now cut into runs of stages, loops only when fuel demands it, and that file runs at 0.2 s. The estimate had
also priced a telemetry record at 4 ns, against 11 of fuel, and left out calls and the bytes of results. A test now holds it against the fuel that parts really use.

## Lanes

A crossing waits until its lane has the marker of the sender's epoch. Putting a job's parts, or a service and its callers, in one lane would remove that wait. We did not build it:
at scale 10 the wide job's crossings alone are about 50 MB/s, and a lane's whole share of the inputs is 19. A workload with one service would put all its linked load in one lane.
