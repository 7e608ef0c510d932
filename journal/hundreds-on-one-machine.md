# Hundreds of workers on one machine are spares

## Problem

`reprise bench workloads/corvane.json --journals 5 --replicas 5 --workers 395 --node-faults --duration 15` had a route p99 of 146 ms, where three workers had 24. The aim is 25.
More workers add no cores there, but every default was divided by their number.

## Decisions

| Was | Is |
|---|---|
| A lane for every 48 workers, so nine | On one machine, lanes follow its cores. |
| Three threads for each worker, so a lane spread over many, which then had too few shards to run ahead | With more workers than cores and than 48, each is sized as one of three in each lane. |
| Every worker served a lane, said hello five times a second, and was asked at each election. | A lane seats 48 of each zone. The rest enlist every 2 s. |
| Each process woke 20 times a second to restore its timers' slack. | An idle one does so once a second, which took a spare from 136 context switches a second to 104. |

## Numbers

One run each on an idle machine with 32 cores, stopped before its checks. The changes were not timed apart.

| | `ba115415` | `73af4d91` |
|---|---|---|
| Route p99; median; longest, ms | 146; 37; 296 | 38.5; 14; 104 |
| Cores | 21.4 | 16.8 |

## What limits it

- The data lane's leader was killed in that run, and its second had a p99 of 95 ms. Calm seconds had 28.
- Ten workers had copies at some time, since `corvane`'s state is more than a worker of 2 GiB carries with ease. Each now gets a 48th of the machine, if that is more.
  With that state and 50 workers, five more than three had been given copies after 10 s, and now two. That was not timed.
- A spare still takes 0.007 of a core, so all take nearly three. Each keeps a link, with heartbeats, to every journal node.

A lane that spreads under load gives each of its workers the threads of one in three, so busy jobs can then fill the machine. They could before, with one core on each of 48.
