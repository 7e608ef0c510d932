# A flood backs up in its sender

## Problem

[Admission](one-admission-rule.md) paces what enters a lane, but nothing paced what a gateway reads. Beside a researcher who repeated blindly, the API's handlers and HTTP/2 took 4.2 of the journal nodes' 11.3 processor-seconds.
Commits then waited for cores, the window of starts fell to its least, and bystanders were refused.

## The rule

A researcher's submissions that come alone share 256 turns at a node. One keeps its turn until it is answered, or if it is refused, until its time to retry.
One that waits for a turn is *pending*, and so is any other refused request until its time to retry. A submission weighs 1, and 1 more for each 4 KiB, and a refusal weighs 16. While a researcher has 4,096 pending at a node, the connections that brought them are not read.
So a gateway works on a flood as fast as the lane admits it, and what passes the limit waits in the sender.

- A connection that two callers have used, such as a proxy's, is always read. So a flood through a shared proxy costs what it did.
- The turns bound the work on a flood, and the weight bounds what waits. Without turns, a gateway would work on 4,096 at once. With 256 for both, a burst would hold up its sender's cancellation.
- Calls in a batch or a pipe do not count. The project's clients send those, and heed refusals.
- Messages count only once refused. One that waits may be for a lane that is down, and would hold up those for the others.
- A refusal for want of room [does not count](bugs/a-wait-for-room-held-up-a-cancellation.md).
- The researcher's own cancellation waits behind their flood only if more than those wait. The numbers below are from before the turns, when 256 submissions stopped the connection.

## Numbers

`start-storm --scale 0.15 --hog-starts 6000` for 15 or 20 s, with three replicas. All processes shared five cores, and the data was in memory. Each figure is one run.

| | Others' routes, p99 ms | Their submissions | The hog's jobs a second |
|---|---|---|---|
| Before | 403; 3,126 while it was profiled | 532; 6,400 | 1,330 |
| A rate of refusals, past which the connection rests | 582, 559 | 1,369, 2,975 | 1,550, 1,350 |
| **The rule** | 136 | 173 | 1,460 |

The rate failed because only 4% of the attempts were refused. The others had joined a request that waited, which costs as much.

On 32 cores, 15,000 starts a second from one researcher were no overload: all but 3% were taken, and none refused. Others' p99 was 60 ms without the rule and 75 with it, both in seconds in which [the log waited for the disk](trickled-writes.md).

With both changes, and 45,000 a second falling due beside `start-storm --scale 0.5`, others' p99 was 15 ms, their worst second 32, and their submissions' p99 31. That is one run, stopped before the checks.
But the flood got only 3,100 starts a second, from 13,600 attempts. Its repeats take its places, and by our reading one that comes late keeps its place for the 50 ms until the gateway asks the grid. That load was not run without the rule.

`reprise audit overload` still fails `timing` on five cores. In two runs the longest stalls were 1.0 and 1.4 s. In the first, which shared its cores with a build, a node also held 2,107 MiB of the 2,048 allowed.
