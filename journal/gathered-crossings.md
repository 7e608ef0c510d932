# Gathering the crossings of a split job

## Problem

`one-giant` had a route p99 of 160 to 380 ms with node faults, and its waits were untraced. Its wide job has 17 parts. An input makes 67 messages, and four fifths of all messages had a crossing of their own,
since a cell sent one to each destination after each input. That is 250,000 a second, and nearly twice that in the burst. Each costs the lane's leader about 2 µs on one thread, and no function there has over a tenth of that.

## Where it waits

`bench workloads/one-giant.json --journals 5 --replicas 5 --duration 20 --node-faults` on an idle machine of 32 cores, stopped before the checks. Three runs of each, in turn, in ms.

| | Before (896ea384) | Gathered | Gathered, and 7 parts |
|---|---|---|---|
| The wide class's p99 | 265, 176, 133 | 113, 126, 96 | 69, 92, 73 |
| The loops' p99 | 153, 109, 85 | 69, 76, 59 | 37, 47, 41 |
| The wide class's median | 40, 31, 28 | 28, 28, 27 | 21, 21, 24 |
| The burst's second | 281, 187, 149 | 123, 133, 114 | 76, 103, 85 |
| The outage's second | 187, 67, 60 | 61, 57, 49 | 50, 51, 55 |
| The worst second after a killed node's return | 91, 122, 72 | 84, 77, 72 | 75, 85, 71 |
| A client's request, p99 | 53, 37, 31 | 23, 25, 21 | 14, 18, 15 |
| Cores | 17.5, 16.5, 16.7 | 16.6, 16.3, 16.4 | 16.0, 15.9, 16.2 |

**The aim of 50 ms is missed.** The burst sets the p99. The log's sync takes 3 ms at its p99, but a commit takes 10 to 29, and jobs that share only the lane with the giant wait more than half as long as it does.
So the queue is at the leader. A route visits that five times. The steady load and the generator also take 21 of the 32 processors, and the burst is 1.9 times that load.

## Design

The leader marks a crossing between parts if the same entry has a later one for that cell. The cell then keeps its parcels open for the next input. So a job makes about one crossing for each pair of parts and entry at most.
A calm lane has short entries, and gains little. As its leader falls behind, its beat lengthens, and the work for each message falls.

The mark is a bit of the stamp, so every replay sees it, also that of one job. The input that is waited for is in the same entry, so it never depends on what is held back. A part waits for at most 500,000 fuel.

| Option | Verdict |
|---|---|
| A cell gathers whatever it finds in its queue | Copies would differ. |
| It gathers until its epoch ends | 10 ms for each hop |
| Calls and answers too | Not built. A service's callers are many cells, so there is little to join, and one job's traffic would shape another's crossings. |
| One crossing for all of a job's parts in a lane | Not built. Feeds, indexes and a job's replay all find inputs by their one cell. |
| Fewer parts, as in the last column | It is the researcher's choice, and the manual now advises it. The benchmark keeps its own, since that is no gain of the product's. |

A rerun has to copy the marks, keep open parcels when a part goes to the disk, and close them when a changed program does not send what was to follow. Its test fails without any of the three.

## What is left

At a quarter of the load, a third of the leader's thread goes on vouches, a fifth on Raft, and an eighth on offering crossings to itself. Each crossing's head is read eight times, and its body hashed four times. Decoding accounts takes a tenth of the process, on other threads.
In a worker, `mix` has 23%, the rest of the VM 23%, cells and shards 29%, and feeds, vouches and packets 20%. All of that is flat.
