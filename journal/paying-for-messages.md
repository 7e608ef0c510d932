# Paying for messages, and not for lanes

## Problem

The same load took 1.4 times the cores on eight lanes as on one, on one machine, and 1.6 on separate ones. There, journal machines were 70% busy, two thirds of it in their network tunnel. So packets are the cost: about 60 µs each on one machine, with the wake-up.

A probe counted every frame by its type, and each packet under its last frame. For `corvane` on five replicas and 32 cores, a third of one lane's packets were workers' accounts, and eight lanes made six times the entries of one.

## What changed

| Rule | Why it costs no route much |
|---|---|
| **Lanes share a beat.** It is 0.25 ms for each lane, up to 2 ms, once they log 10 MB/s together, and in proportion below that. | It halves the entries of eight lanes, and the shorter queues give the wait back. |
| **A worker's accounts are up to a beat apart:** half of it with two lanes, and seven eighths with eight. A sole lane has a gap only if it is heavy, as before. | Most of an account waits for a commit in any case, and a crossing for the next beat. |
| **Jitter lengthens the beat only as far as the lane's bytes explain,** which is 1 ms for a light lane. If even a tick's fastest commit is late, that is a queue, and counts in full. | [By itself this lost](who-leads.md#the-beat-which-stayed-at-first), as it adds packets. |
| **A lane that asks for no seals rests.** Grids send it markers every 100 ms, or with a decision, and its leader sends no pulses. | It already did with the 500 ms of an idle cluster. |
| **Appends that follow each other are joined,** in data lanes. | They left together before. |
| **Only the control lane's leader gets a report every 20 ms.** The others get one a tick. | They need them only to take over. |
| **A gateway without sessions for 5 s is quiet.** Each leader sends it replies every 2 s or 256 KiB, and waits for no answer. | Its first client has the rest sent at once. |

The first input to a resting lane waits a round trip to the grids for a fresh clock, as in an idle cluster. It must wait for the *last* of the markers that then come: with the first, a test saw clocks 90 ms old.
While any lane rests, hashes and logs lag up to 100 ms more, and that lane notices a silent leader as late as an idle cluster does.

## Measured

`corvane` without its events, five journal nodes and replicas, 32 idle cores, over five seconds of one unchecked run each, with the probe. Seven earlier runs of that series lost so much time to the host that they show nothing.

| | One lane, before | After | Eight, before | After |
|---|---|---|---|---|
| Cores | 15.6 | 15.3 | 21.1 | 19.0 |
| Linked route p50, p99 in ms | 7.8, 13.7 | 8.1, 13.5 | 12.9, 27.4 | 13.1, 22.7 |
| Frames a second | 61,000 | 47,000 | 225,000 | 145,000 |
| Packets | 47,000 | 37,000 | 123,000 | 87,000 |
| Of which accounts | 15,100 | 4,700 | 23,400 | 11,500 |
| Feeds and appends | 10,000 | 10,400 | 45,900 | 21,100 |

So eight lanes take 1.25 times the cores of one, where they took 1.36 and the aim was 1.2. The gain of one lane is all from the accounts, and that of the feeds and appends from the shared beat.

Those runs had a whole beat between accounts. So did three checked runs each of `corvane --duration 8`, with its events, in turn. They compare `00ee13eb` with a build that also has other changes, among them a smaller heap:

| | One lane, before | After | Eight, before | After |
|---|---|---|---|---|
| Cores | 15.5 to 15.8 | 15.1 to 15.3 | 21.2 to 21.8 | 19.4 to 19.8 |
| Linked route p99 in ms | 12.1 to 13.3 | **15.6 to 17.5** | 21.8, 23.4, and 50.8 on a busy host | 21.2 to 28.5 |
| Packets a second | 40,000 to 41,000 | 29,000 to 31,000 | 108,000 to 116,000, and 73,000 | 68,000 to 70,000 |

That is 1.28 times the cores, from 1.38. One lane's routes had become slower, and the gap was the likeliest cause, so a sole lane lost it again, with its saving. **Whether that cures it is not known:** the host took six cores from the runs that were to show it.

The shared beat at first ignored the load, and a lone closed loop on one of eight lanes went from 0.8 ms to 2.0. It is now as quick as before, at 1.1 ms on the other machine.

One job with 25 inputs a second, on eight lanes and 16 journal nodes, on four cores:

| Packets a second | Before | Resting lanes, joined appends and fewer reports | And quiet gateways, and no append for a resting lane's commit |
|---|---|---|---|
| All | 25,000 | 12,300 | 9,600 |
| Markers | 3,200 | 680 | 680 |
| Appends, answers and feeds of data lanes | 11,500 | 3,900 | 3,300 |
| Reports | 1,500 | 160 | 420 |
| Between gateways and relays | 2,800 | 2,800 | under 220 |
| Cores | 2.4 | 1.5 | 1.4 |

A worker without a lane takes 4 millicores, so nothing was done about those.

## What lost, or is left

| Tried | Outcome |
|---|---|
| A beat from bytes and standing queues alone | On starved cores a light lane made twice the entries, since its fastest commits stayed fast. |
| One offer a beat from each agent, and [two followers of four served every 3 ms](experiments/late-followers.patch) | Together, on eight lanes: 77,000 packets and 0.3 cores fewer, but a linked route of 16 and 29 ms. |
| 0.15 ms for each lane, with one offer a beat | 101,000 packets, 20.1 cores, and no quicker route |
| Holding the answers to crossings for 5 ms | They were held already. The second way to do it skipped the bypass round a cut link, which two tests showed. |
| Joining the control lane's appends too | It has one entry at a time. Two tests of slow leaders then missed their limits in one seed each; why was not traced. |
| A gateway that hears nothing until a client comes | Not built. Clients come when another node dies, and would then wait behind a minute of replies, or for the logs. So this cost still grows as gateways times lanes, at a fortieth of the rate. |

`corvane` is far from 10 cores. In a profile of one lane, the cells take 6 on their three workers, sockets about 2 and Go's scheduler 1.3.
The first run on a fresh virtual machine showed 1.3 more, in filling the heap and the log's spare segment. Later runs did not, so that is probably the host supplying pages.
