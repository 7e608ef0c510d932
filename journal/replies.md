# Replies that went missing

[The gate](gate.md) has since replaced the hop from a copy to its relay, the margin and the wards. The hop from a relay to its listeners is as below.

## Problem

On a starved host, four runs of the benchmark missed 35 to 2,908 replies, and nothing said so. Replies were sent once by each of two copies, which
covers a node that dies but not a listener that stalls. We paused the workers of `small`, then the benchmark with its agents for 4 or 7 s, and let the workers go on
1.5 s before it. That lost 433 and 157 replies, and 525 in the first release, which had only been lucky. Reading the path found five ways to lose one:

| Where | When |
|---|---|
| Any link or mailbox | After 3 s of silence a link closes with all that it holds, and a stalled listener has both copies' links close together |
| The relay | It forgot a listener after 5 s |
| The leader | It drops a first copy's outputs that wait 2 s for their commit |
| The Go client | Gateways end their streams after 3 s without an epoch, all at once. The client opened new ones and said nothing. |
| The benchmark | It stopped listening 0.5 s after the last job had ended |

## Options

| Option | Verdict |
|---|---|
| Longer leases and graces | Makes it rarer, and leaves the silence |
| Each listener finds holes in a part's numbers, and reads the log, as Python does | A shared service's numbers are all holes, and a lost last reply leaves none. Agents cannot read logs. |
| Tell listeners of every broken link | One dead node would have every session read its jobs' logs, although the twin had covered |
| Number, keep and repeat on each hop, and tell only of what is truly gone (chosen) | A probe and its answer for each busy copy four times a second, and as many for each listener |

One sender and one receiver serve both hops. Nothing is repeated on a timer, which would load a link that is only slow. A sender keeps 32 MiB, and a relay
waits a minute; past either, an agent's driver is told and a `Replies` stream ends. A Go session knows whether one of its two streams has stayed whole, and otherwise reads the logs.

The same pauses now lose none. With all of `corvane` ×0.3 on one core, where routes wait 35 to 50 s, the build before missed 1,294 replies, and this one 4, 0 and 0.
The four were [most likely lost in the Go session](bugs/twelve-replies-that-were-never-traced.md). The simulator demands every reply at each agent that has not restarted or been told of a loss, and catches a planted receiver that never asks again.

It then found one more way, in one seed of 500: both copies used one relay, which confirmed their replies and died before the agent had them. A relay now lets
a copy forget only what its listeners have confirmed, waiting some seconds. Our first guess at that seed was wrong, but real too: a listener that first reaches a relay late. The relay now remembers whom it had replies for.

## When every holder fails

That left two silent losses: both copies went after their epochs were verified, or a relay let go of what a silent listener lacked and then restarted.

| Option | Verdict |
|---|---|
| Verify only what is delivered | Adds up to a second to every hash, and six while a listener is deaf |
| Upload only checkpoints whose replies are delivered | Built, and taken out: a busy shard has one each second and keeps two, so replies that nobody listens for would have kept all from the lane |
| Count every silent relay as a loss | One dead node would end every stream |
| Each holder answers for a reply until another does (chosen) | See below |

- **A copy** reports only a margin past a reply that its relay has not let go of: 1,500 epochs or 14 s, whichever is longer. So a new copy has only that much of the verified past to worry about. Copies leave word of how far they have
  delivered at the relay beside their leader, and their own relays [do so once they are gone](bugs/one-deaf-listener-alarms-all.md). The lane [saves that word](bugs/logs-stood-still-after-a-restart.md) too. Without such word, a new copy sends those replies again, and tells of a loss if its checkpoint lies among them. The notice has an age and an epoch, so that it ends no stream that opened later. A new copy [first waits](bugs/a-copy-that-went-back-told-of-a-loss.md) for an older one, and for a relay that holds those replies.
- **A relay** lets go of an unconfirmed reply after 6 s, and only if a majority of the control lane's replicas has heard it throughout. That includes replies for which it has no listener.
- **A listener** is sure of a relay while it has all that the relay has, or a majority of those replicas calls the relay silent. After a gap of 5.5 s, only the same run of the relay can reassure it.
  It tells of a loss if another run answers, or if none does within 5 s while other relays do.

A gateway that is sure of every relay has therefore had all replies up to a margin before the verified one, and says so in `through_epoch`. The Go session forgets which of those it has seen, and reads logs only from there.

## What remains

A notice may come although nothing was lost: when a listener cannot reach a living relay even [by way of another](bugs/one-cut-link-alarms-again-and-again.md), or everything restarts soon after a checkpoint.
Copies take part only from semantics 3, since a relay of the first release confirms nothing and verification would wait for it. Until then the earlier losses remain possible.

On `small` with node faults, on 32 cores, three runs each before and after this and the [account of unread answers](bugs/unread-answers.md) took a median of 3.35 and 3.44 cores, with route p99s of 12.1 and 11.4 ms. Both differences are within the runs' spread.
