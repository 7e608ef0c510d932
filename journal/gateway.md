# The gateway

## Problem

Any journal node must take any request, refuse promptly when it is cut off, and carry a burst of 50,000 submissions and
tens of thousands of messages a second without slowing the journal beside it.

## One offer for each request

Workers and agents share one ordered stream for each lane. The gateway cannot: one client's gap in its numbers would then
hold up all the others. So each request is its own offer to each lane, and lives only as long as the request. A refused
request is never sent later.

The gateway once had its own copy of the code that sends, repeats and redirects offers, so the simulator never ran the path on which
clients are acknowledged. Now a request is an offer in the producer's one queue for its lane, marked as able to fail alone, and the
simulator's client sends nothing else. The copy had a timer for each request. The queue needs only one: when its oldest offer has gone
unanswered for 150 ms, all that are open go again. That also covers an offer that a later one has overtaken.

## Slow is not cut off

A flat one-second timeout would turn a burst into a storm of retries, since the control lane admits 512 requests an epoch and
queues the rest. So a request fails after a second of *silence*: a second in which its lane saved nothing for this gateway
(and after ten seconds in any case). For the same reason offers are repeated only if the oldest goes unanswered, or the lane has a new leader.

## Submissions

A submission is answered from the grid's pushed updates, with no question to the grid. A retry changes nothing and so is
pushed nothing; after 50 ms it asks by request id.

The first submission of a program carries it, and the rest of a burst waits for that one and sends only the hash. A wrong guess
leaves a refused job behind, so the gateway trusts the grid to hold a program for one minute of the ten that it does, and
stops guessing for a program that the grid had no room for.

## Tokens

| Option | Fault |
|---|---|
| Ask the grid on every call | A round to a majority for each message, and no messages during a control election |
| Keep a table, updated by pushes | A cut-off node honours a revoked token for ever |
| Poll | Wakes an idle cluster |
| Reload on a push or on use, and trust for 3 s (chosen) | One extra round for the first call after a pause |

Control inputs from gateways have no numbers, so a delayed repeat of a grant could follow its revocation. The grid therefore
keeps revoked tokens and never grants an id twice. That also gives the bootstrap token, which lives in a file, a way to be
revoked: grant and revoke it in one offer.

`GetCluster` goes by the last known table, because the error of every other call tells the user to run it.

## Measured

`go test ./internal/api/gateway -run '^$' -bench Submit -benchtime 50000x`, and `-bench Send -benchtime 1000000x`, with
GOMAXPROCS=4 on a busy shared EPYC. The client, three journal nodes, two workers and an agent share those four cores, over
TLS, with disks in memory. Two runs each.

| Work | Rate |
|---|---|
| 64-byte messages from one session to 100 jobs, saved | 458,000–462,000/s |
| 50,000 submissions, 2,000 open, with the client hedging after a fixed 60 ms | 2,800–3,500/s |
| The same, with the client's hedge following the submissions' own latency | 5,100–6,300/s |

We first looked for the cost of submissions in the gateway. Its profile was flat, with the handler under 8% and most of the
rest in HTTP/2 and the collector. The cause was that under load nearly every submission was slow enough to be hedged.

The door's limits are set from the design load (one researcher with a fifth of 50,000 jobs), not from a measured breaking point.

## Who tells a gateway of jobs

Each of three grid hosts sent every epoch's changed jobs to up to five gateways, so that the fastest set the pace. On three nodes that was six
frames between nodes for each such epoch, and in a large outage it was megabytes encoded on the grid's thread. Now a host tells only the gateway in its own
process, which needs no encoding, and the tree hangs from those.

The price is that a gateway's news is as late as its one source. A submission then asks after 50 ms, as it does for a retry.

A gateway whose source's latest seal was 1.6 s old used to watch every host too. When the grid itself was late, all did, and each renewal repeated what was still on its way:
one host sent 137 MB/s. Now it asks the gateway of one other host, which serves it only if it is 0.8 s ahead of that source. A renewal asks for repeats only after a gap, and the parent supplies them.
In a test of 20 gateways, each update is sent 17 times whether the grid is on time or 4 s late, and at most 18 with a node dead.

## The prices of the callers' account

An answer counts twice its size while it is sent, or three times as JSON. A connection counts 48 KiB, and a request 16 KiB and its bytes twice.

## Finer points of the API

- `GetCluster` and `DeclareLost` neither give nor check `Reprise-Recovery`, because a node that a recovery left behind may answer them.
- The cluster remembers only recent changes. So a successful change can be retried until the same thing has changed 64 times, or all things 8,192 times. After each 8,192 changes all versions move on, which fails a call that is under way.
- Busy Go and Python clients stream their calls of `ChangeJobs`, and their messages, through one long request, which `batch.proto` describes. Behind a proxy that cannot carry it, they make plain calls.
- A message to a job that has ended, and is over five minutes old, is first looked up in the journal. If that takes over 2 s it is refused; a recent `after_epoch` makes it quick.
- A call returns the asked job's first reply to its message; within one epoch, the asked part's comes first. In a retry, or a job of several parts, only the log can tell which was first, so the call waits for verification. It need not wait if, at the first try, the asked part replies in the message's own epoch. Use a stream where that delay matters, or if a service gives the reply.
- A node may take a moment to check a job's first reply, and other jobs' replies pass it meanwhile.
- `WatchJobs` may be resumed after more than 30 s. You may then hear again of an untrusted job that ended up to ten minutes before your epoch, and after a long absence of any that was ever amended.
- `WatchJobs` and `Replies` end with `unavailable` when their node has seen no new epoch for 3 s, and `Logs` when no replica has answered for 15 s. A `Replies` stream that falls 32 MiB behind is ended. So is any request that has read nothing for 2 s, once its caller's unread answers pass 64 MiB or the node's room is half used.
- A lane remembers up to 1,048,576 pairs of a session and a part, each for at least ten minutes unless [its job has ended](late-retries.md#short-jobs), so lasting jobs take about 1,600 new ones a second. A job that has a third as many as the lane has left gets no new ones, so keep one session for many messages.
- One `Send` gets at most 32 MiB of replies. Past that it fails with `failed_precondition`, and smaller repeats of the same messages get them. `reprise send --request-id --reply` prints the first reply only once it is verified.
- Every node holds the last minute's replies, up to 32 MiB, and reads older ones from the listed jobs' logs. A cursor of another lineage gets `data_loss`.
- A change to a provider counts as one to each of its devices. The actions `fail` and `restore` may leave `replaces` out, and then take effect whenever they arrive. Cancelling and revoking need no version, since neither can be undone.
- `written` may list 524,288 jobs. A `Replies` stream ends when one of its jobs is unshared. `unavailable` with `Reprise-No-Room` means that an upload of files is being slowed.
- All that is open at a node may take two fifths of `node_memory_mib`, and one caller half of that. A node pauses a researcher's connections while 256 of their submissions are open or told to wait. The repeat of an accepted submission is never refused for a rate or for overload.
- The command reads text files as UTF-8, or as UTF-16 with a byte-order mark, with any line ends. Whole numbers in JSON must fit 64 signed bits.
