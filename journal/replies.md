# Replies are a cursor

## Problem

A reply is sent by a copy, and is in no replicated log until it is derived again. On a starved host, the benchmark once missed up to 2,908 replies in silence. Each fix then added a holder that answered for a reply
until another did: leases at the relay, early outputs, strays, notices of loss with ages, a majority's word on each relay's presence, and detours around cut links. Clients still had to read the logs.
The Go client listened at two nodes and tracked which stream was whole, and the Python client looked for holes in a part's numbers. [Many bugs](bugs/) lay between those mechanisms, and after a failover replies came out of order.

## Rule

Every message says which epochs its sender cannot speak for, and every listener knows through which epoch it has all. A loss is the gap between the two, so nobody has to remember to tell of one.

The same rule holds from the copies to a leader's relay, from there to a gateway or an agent, and from a gateway to a client. A gateway fills a gap from the logs. What the copies keep for the next leader now only makes gaps rare.

## Options

Only the chosen ones were built.

| Question | Chosen | Rejected, and why |
|---|---|---|
| Where is the tail? | Every gateway gets the replies to all sessions: at once if somebody listens there, and otherwise ten times a second | Only at the leader: it dies together with the gateway beside it. To cover an idle client's cursor, each new leader would pass a further second of replies before any new one. Each stream would also need its own place in the relay. |
| And a flood of large replies? | Past 5 MB/s for a lane, a gateway without a listener gets only the heads of replies over 256 bytes. A stream that moves there reads those from the logs. | Sending all: one job could fill the leader's links to every node. |
| What is a cursor? | An epoch for each lane. The client drops repeats by number. | One epoch: a lane that is down would send all who reconnect to the logs, which wait for that lane. Each part's number too: every response would grow with the session's jobs. |
| Whose logs fill a gap? | Those of the jobs that the client lists as the stream opens, and of their services | Every job's: [tried before](bugs/python-reply-from-another-part.md), and far too slow. Filling later gaps too: the node cannot know what the session has since sent by way of others, so the stream ends instead. |
| How many streams has a Go session? | One. It follows the node that answers calls first, and leaves one that is silent for 600 ms. | Two: twice the encoding, and the node that did not take a job's message had to ask the lane whether the job is heard. |
| A link between a gateway and a leader is cut | After 0.7 s the gateway ends its streams, if the lane's other replicas say that it has a leader | Detours: a client can simply use another node. |
| An agent has a gap | Its driver is told | Reading the logs for it: an agent has no token, and its replies are of use only while they are fresh. |

A gap is filled up to the middle of the tail, and not to its start. Otherwise the start would have moved on by the time that the logs were read, again and again.

Commands have their own message, and go from the gate straight to their agent. A reply is packed once, by its copy, and only a gateway that has a listener for it makes a protobuf of it.

## Numbers

Six sessions, four in Go and two in Python, asked jobs that replied from two parts and by a service. Each demanded every reply once and in order. The cluster had four cores of a busy machine.

| Faults | Replies | Outcome |
|---|---|---|
| One journal node killed, nine times | 24,900 | The longest round trip took 91 ms in Go, and six in a row took 105 ms in Python. No Python stream went to the logs. One Go session, whose callback slept on purpose, is left out. |
| Up to all journal nodes and two workers killed or paused for up to 4 s, 16 times, with replies of 700 KB among them | 58,400 | None was missing, repeated or out of order. |

[Pipes](pipes.md) has the benchmark's figures for both changes.

## Costs

- Every journal node receives the replies to all sessions, and holds up to 32 MiB of them. With many nodes and many small replies, a leader sends more than it did.
- An agent that is cut off from a leader gets no commands or replies until the lead moves, or the link is mended. It used to get them by a detour, though its results could not come back.
- A Go session that only listens, at a node that hangs, waits 600 ms. A second stream used to hide that.
- `others_before` is always 0. Earlier Python clients therefore read the log whenever a job has replied to someone else in between.
- A resumed Go session still reads its old replies beside its stream, since it learns its jobs one by one.

## Second reading

Five clients asked one job, which replied from two parts and by a service. Two were 09fbddb7's Go and Python clients, and one Go session also asked 1,118 other jobs.
Meanwhile two lanes were added, and five journal nodes were killed or paused in turn and all at once. The clients were paused, and another job tried to send 60,000 small replies a second.
In two runs, no client missed or repeated a reply. Only the released Go client got any out of order: five, as it reads logs beside its streams. The released Python client made a third as many round trips as the new one.

Reading found [two ways to skip a reply](bugs/a-reply-fell-between-the-log-and-the-tail.md), and the tests of upgrades [a third](bugs/a-session-lost-replies-across-an-upgrade.md). Three more things changed:

- A cursor now moves while a gap is filled. If the tail had moved on meanwhile, the next stream used to read the whole gap again. A flood on a real cluster did not show that.
- `written` had no bound. It now takes 524,288 jobs, which count against their caller while their logs are read. A session with more ends with an error at its first gap.
- The copies no longer remember questions, since the gateway can [tell a call's first reply](bugs/a-later-reply-for-a-lost-one.md) by itself.

The scenarios are as strict as the tests of single messages, but for three promises, which are under test again. A call takes no later reply for a lost one, an agent gets only its own replies
whatever it asks for, and a new term claims no needless loss. No test says that a gap's latest jobs are read first, which affects only a delay.

## Undelivered replies

A lane saves with its digests the epoch through which copies need not keep its replies (`delivered_epoch`). No hash covers that number.
A new leader passes all later replies again. If two copies can no longer vouch for some, gateways read them from the log, and agents are told of a loss.
