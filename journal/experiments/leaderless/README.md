# Four designs of a route

This program measures where an input should be ordered, and what should wait for a commit. [The entry](../../leaderless.md) has the results.

| `-mode` | Who orders a shard's inputs | A crossing to another log | Who holds the reply |
|---|---|---|---|
| `today` | Its lane's leader | Waits for its source's commit | The leader |
| `A` | Its lane's leader | Leaves at once | The leader, which hears of other lanes' commits |
| `B` | Its worker, which writes to all five replicas | Waits for its source's commit | The worker |
| `AB` | The same | Leaves at once | The agent, which counts the replicas' answers |

```sh
go build ./journal/experiments/leaderless
./leaderless -scale 0.2 -sample 4 -round-trip 20ms    # all four, as 11 processes on this machine
./leaderless -mode AB -slow 1 -slow-by 20ms           # process 1 is the first journal node
./leaderless -mode A -plant last-only                 # fails its check
```

For one process on each machine, make a key file with `./leaderless -keys FILE`, and copy it to all. Then run this on each, where `N` is its place
in the list, from 0: agents come first, then journal nodes, then workers. Process 0 prints the results. `-h` lists all flags.

```sh
./leaderless -keys FILE -hosts HOST:PORT,HOST:PORT,... -self N -dir FOLDER -mode AB \
    -agents 6 -journals 40 -workers 16 -lanes 14 -scale 10 -offer-gap 3500us -duration 15s
```

## What is real

Frames go over the product's mesh, with TLS. Each entry is synced on five replicas, and a follower feeds it to a twin once it has committed. The load is Poisson,
at `corvane`'s rates and sizes, and waits count from when an input was due. A linked route calls a service in another lane, and a wide one has 16 branches that cross twice.
One rule batches frames in every mode.

The agent checks each reply's value and route, and that none is missing or repeated. It also checks that the reply was not early, without trusting a clock. A replica makes a token
for an entry after its sync, and a reply must show three replicas' tokens for each step. The test plants four bugs, and each fails its own check.

## What is left out

**Only the calm path is built. There is no failover, fencing or voiding**, no election, no resending and no flow control, and nothing reads a log back.
So a slow process stays on its routes, where the product would replace it, and twins run but do not race.

Jobs have no state and do almost no work. There are no epochs, digests, checkpoints, telemetry, gateways or grid, and inputs that want no reply are not acknowledged or checked.
So compare the modes with each other, and not with the product. In `B` a worker has one log for all its shards, which is that design's best case.
