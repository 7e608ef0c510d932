# A client has a budget of repeats

## Problem

Offered twice the starts that it could carry, the cluster fell to a quarter of what it could do. Clients kept it there: 25,700 repeats for 9,905 submissions, and 89 moves of the whole client in 10 s.
The Go client repeated every slow call at every node, any repeat that won moved all later calls, and a failed batch became single calls, each with its program.

## The rule

A slow call is mostly in a queue, which a repeat lengthens. So a repeat is only a way to learn whether the client's own node is at fault.

- Repeats of slow calls come out of one bucket for each node: 16 at once, and 30 a second. A failed attempt is replaced without the bucket, as that adds no work.
- The client moves when another node answers while its own has been silent, or has beaten it eight times in a row. Waiting calls then follow within 5 ms, so failover does not depend on the bucket.
- A refusal is the leader's verdict on the owner, which every node would repeat. The call waits as told, up to half as long again, and stays with its node. Each fourth time it tries another, as one node alone may lack room.
- A batch that fails on its way goes on as a batch. Only one that is rejected is split, as that may be one call's fault.

The Python client makes one attempt at a time, so it needed only the rule for refusals.

| 5,000 calls at once, in simulated time | With no budget | With it |
|---|---|---|
| Every node takes 1 s: repeats | 10,002 | under 500 |
| The client's node is silent: the last call's wait | | under 60 ms |

## Options

| Option | Verdict |
|---|---|
| Two scouts for each kind of call, which the rest follow if their node is silent | A prototype. It prevented the collapse, but repeated a whole burst at each move, and made one run's submission p99 worse (6.3 s against 2.8). |
| Repeats as a share of calls, as in gRPC | Not built. A quiet client would have nothing to spend when its node dies, and a flood would earn repeats in proportion. |
| Wait 5 s at a node that answers others | The earlier rule, for changes of jobs alone. It went, with its table of answer times. |

## Limits

A refused owner's new calls still go out, and are refused in turn. Holding them in the client until the time to retry would spare the gateway about 45 µs each.
