# The new route on separate machines

## Questions that one machine cannot answer

One machine of 32 cores is full at about `corvane --scale 2.5`, its 400 nodes share cores, and loopback has no link to fill. [Three copies and one feed](one-feed.md) have run nowhere else.

| Question | The smallest cluster that answers it |
|---|---|
| Does `corvane --scale 10` keep a route p99 of 50 ms on 80 cores? If not, do the leaders' links limit it, so that workers should be fed beside replicas? | 30 machines of 8 cores, each with a journal node and a worker, and seven for the load. A lane spreads once its workers are half busy, the burst adds half, and the machines' tunnels take cores too. Short trials choose the layout, and then three checked runs follow. |
| Do 400 nodes carry `corvane` within 50 ms, with one slow and one failing? | 24 journal nodes of 2 or 4 cores, 376 workers of one core, and the generator, for three checked runs |

Both also show whether [the short grace](fast-failover.md) causes needless elections on real links.
