# The promise check for semantics 5

At `01fc4758`, checkers judged what clients sent and got while real nodes failed. Whoever ran them wrote none of the product.
Of 14 short runs on three crowded cores, 13 passed. None showed a new bug.

## Load and faults

HTTP, Python and Go clients sent over 9,600 acknowledged messages, with device jobs, services, arrays, schedules, scripts and files.
Journal nodes, workers and agents were killed or paused, singly and together. Journal links were cut, and devices failed.
Disks hung, refused writes, or were emptied or rolled back, some during changes of replicas. Clusters were recovered, rewound and restored.

## What held

| Promise | Checked by |
|---|---|
| Acknowledged inputs and files survive, once each. | Ledgers, late retries and 317 files |
| A node without a majority refuses. | Nine calls, each refused within 1.1 s |
| Replay gives the same hashes. | Over 120 replays, with different checkpoints and workers |
| Messages are delivered once and in order, or rejected, and never after termination. | Two merged logs, of 132,000 records |
| Queries show only true records, in order. | 18 pages read during faults |
| Faults stay in scope. | Those logs, and `whatif` on 17 faults |
| Replies come once and in order. | 17,708, totalling 349 MB |
| Commands act at most once; windows never overlap. | A provider's count of 802 commands; 487 windows |
| Evidence, reruns and continuations agree. | 52 random programs |
| A resumed script logs each line once. | Six scripts, each killed twice |
| A scheduled time starts once, or is listed as missed. | 432 times |
| Tags, shares and holds reach members and searches. | A model of 377 jobs |
| Held jobs and files outlast the horizon and restores. | Two runs |

The logs' checker caught all six errors planted in each log.

## What failed

- **The checker.** One run spent a script's retries while the cluster was down; resumed by hand, the script succeeded. That run also timed out in its last check. With more patient retries and a shorter load, its seed passed.
- **A known issue.** Of 18 cases of earlier bugs, one still shows. If one of three machines dies while another is away, the lane waits for `cluster lost`.

## Not checked

Scale, telemetry's rate, the 3,000-reservation outage and failover times; power cuts, corrupted bytes and wrong clocks; upgrades, zones, automatic repair and S3; overload, quotas and fairness; runners, sandboxes, Qiskit and Cirq; sign-on, keys and most access rules; daylight saving, alerts and the web page.
