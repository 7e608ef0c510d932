# Who is heard

**Problem.** Any program may reply to any address, so someone must decide whose replies a client gets. The gateway, the Go client and the Python client each did, and differently.
A third job's reply was [pushed but never recovered](bugs/python-reply-from-another-part.md), and a plain stream [heard a service that nobody had called](bugs/a-shared-service-is-not-heard.md).

**Rule.** A session hears the jobs that it has written to or named, and each service that a heard job had called by the epoch of the reply. One function in the gateway decides that.
`Replies` applies it to pushes. `ReadReplies` reads the logs of the given jobs and of all that their links lead to, and applies it to what it finds. Neither client knows what a service is.

| Where to learn of calls | Verdict |
|---|---|
| Links | Tried. A link is not a call. |
| The callers' `sent` records | Tried. It needs the asked jobs, which a plain stream does not give, and waits for verification: a service's first reply took a median of 197 to 199 ms. |
| A report to the grid at each link's first call | On paper. Every short job pays a crossing, jobs that ran before the upgrade have made none, and a plain stream must still find the callers. |
| **The replying job's own inputs** | Chosen. A stamp names the calling cell, in every release's journal, and needs only a commit: 31 to 34 ms. |

The figures are from three runs each of 31 new Go sessions, taken in turn on three cores of a busy machine. A job's own first reply, on a stream at a node that did not take the message, took 8 to 10 ms before and 8 to 11 ms now.

**Two short cuts can only say yes.** The node that takes a message notes its session and job. Any other asks the lane with an offer that can only be a repeat or a gap.
A gap used to count as no. But a lane forgets idle sessions, and a deposed leader may never have known one, so only the journal can say no.

**A verdict holds up nobody else.** A job's replies wait for it in order, while others pass and the stream's `through_epoch` stays behind them. Past 32 MiB they are dropped, which ends the stream only if the job is then heard.

**A service need not be shared.** It had to be while clients read its log. The gateway shows them only their own replies.

**Cost.** To refuse a pushed reply, the gateway reads all the job's inputs, and those of its callers that the user may see. That is charged to the listener's share of the node, and later replies go on from where the search stopped.
A call or message that is long past is slow to find for the same reason. A client must now name its user's own jobs too, if it never writes to them.

**Limit.** `Send` with `wait_ms` takes only the asked job's reply. To count services too, it would have to wait for all their logs before it could say which reply was the first.

## Second reading

Eight nodes ran new jobs of two or three parts, each with a new session, behind a chain of two services that were replaced again and again. A third job and an uncalled service replied to the Go sessions too.
In five minutes, one, two or all journal nodes, or one or all workers, were killed or paused 87 times.

| Client | Sessions | Outcome |
|---|---|---|
| Go | 635 | Each had its 36 replies once, and no other. |
| A plain stream beside each of those | 635 | 530 had all 36, and 105 failed. No reply came behind its `through_epoch`. |
| Python, new and released | 413 and 206 | Each had its 36 replies once. |
| The command, new and released | 322 and 292 | All printed a service's reply, but for four that said they could not reach the cluster. |

Three things broke in other trials:

- The services of a job that ended before the upgrade [were not heard](bugs/an-ended-jobs-services-went-unheard.md).
- Python [stopped listening to a named job](bugs/python-gave-up-on-a-named-job.md) once its own had ended.
- Damage anywhere in an uncalled service's history failed `ReadReplies`, and so ended the session. That search now follows only the given jobs' links, and only since each caller began.
  A log that cannot be read is passed over if the inputs show that its job is not heard.

`ReadReplies` still reads the log of each linked service for the epochs asked. Asking first whether it was called would cost more, when the only call was long ago.
Different jobs' replies have no order: 19 of the commands printed the far service's, which was sent second. The sieve's overflow is shown only by its own test; 100 MB of replies to a new session did not cause one.

The changed tests are as strict as before. The Go client's tests of withheld replies and of following calls went with that code, and the gateway's tests hold what they promised.
One promise had only been tested in parts, and is now tested whole: a reading that begins after the call still brings the service's reply. The test of a renumbered reply served nodes that tell of no recovery, and there are none now.
