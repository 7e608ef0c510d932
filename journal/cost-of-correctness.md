# What the fixes of semantics 3 cost

`reprise bench workloads/corvane.json --duration 20`, with and without `--node-faults`, on an otherwise idle machine of 32 cores. The second release (ed40cd2) and 78803d8
took turns, three times each. Every run carried 302,000 messages a second, and passed every check.

| | ed40cd2 | 78803d8 |
|---|---|---|
| Route p99, ms | 17.0, 16.5, 18.8 | 17.4, 17.9, 17.2 |
| Cores | 13.7, 13.5, 14.0 | 13.7, 13.9, 14.4 |
| With node faults: route p99, ms | 24, 36, 27 | 42, 28, 22 |
| With node faults: longest stall, ms | 98, 90, 110 | 119, 107, 117 |

At this load only the longest stall is likely to have changed, by about 15 ms. What single fixes cost, such as waiting for the twin in closed loops, is in their files in [bugs](bugs).
