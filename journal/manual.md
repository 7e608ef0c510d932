# A manual that a newcomer can follow

## Problem

The manual had 27 pages and about 50,000 words. Each page described one component, from its author's side, so an operator's
procedure for a lost majority was spread over three of them. No page defined *cell*, *crossing*, *lane* or *heir* before it was used.
In the code, five words each named several things.

## Options

| Option | Verdict |
|---|---|
| Keep the pages, and add a glossary | A reader would still meet mechanisms before tasks. |
| Join the pages into a dozen | Fewer files, and no fewer words. |
| Write each page for one reader, and gather the exact rules in one specification | Chosen: 14 pages and 26,000 words, of which the specification has a quarter. |

Not all of that was cut. About 7,000 words of runs and scorecards went to [measurements](measurements.md), and the methods of the benchmark
and the checkers, 2,000 words, now lie beside what they describe. Flags, API fields, metrics and the timings of elections are left to
`--help`, the `.proto` files, `/metrics` and named constants, where they cannot go stale.

To find what a rewrite had lost, we listed every figure with a unit, and every quoted name, that was in an old page and in no new one.
That brought back the rules of reruns and of long commands, and a job's states. It cannot find a lost sentence that has neither.

## Names

| Word | Keeps the meaning | The others became |
|---|---|---|
| follower | A replica that does not lead | `copies.Subscriber`; a *tail* of the log |
| keeper | What runs a node's history | A shard's *uploader*. The field of `Assignment` kept its name. |
| ledger | A lane's state | `spans.Set`; the benchmark's *totals*; the audit's *tally* |
| errand | A cell's work on another thread | An actor's *chores* |
| window | Reserved device time | Batches, read-aheads, and limits on what is in flight |

## What following the pages found

Two of the debugger's examples did not work on the job beside them. The upgrade loop named three journal nodes after a setup with five, and
the command for a dead machine lacked `--dir`. The providers' page did not say where the certificates go, and the first job
of the tutorial turned a refused booking into a type error. A test now checks that each command and flag in the manual exists, but it would have caught none of these.

## With scripts, runners and the queue

The pages had grown back to 50,000 words. The specification now states only semantics 4, and an appendix has the earlier rules. Protocols and tuning that no hash covers, such as a replica's start,
the plan of a recovery and the judging of slow workers, stand in their journal entries, and the manual links to them. That move is most of the saving, and leaves about 46,000 words.

The wire protocol and the appendix stayed, since a provider needs the one, and stored data rests on the other. Moving them would only have lowered the count.

## With files, zones, repair, sweeps and search

Those took the pages to 49,500 words. A page now gives the ordinary case and what to do. Thresholds and corner cases, such as OpenQASM's wrapping and the table of wrong clocks, end the journal entries of their subjects.
That move is again most of the saving, and leaves about 46,000 words. The specification lost no rule.

## With sign-on, the horizon, joining, studies and mitigation

Those took the pages to 47,600 words, and they now have under 44,000. The saving came in three ways:

| Way | Examples |
|---|---|
| Saying a thing once | The API's headers became one table. Flags, fields and the start of a replica were already in `--help`, the `.proto` files or the journal. |
| Moving rare cases to the journal entries of their subjects | Old copies that start while the archive is down, Qiskit's choice of a booking, the kits' isolation |
| Putting layouts beside their code | The [log](../internal/journal/wal/FORMAT.md) and the [archive](../internal/history/archive/FORMAT.md), 700 words that only their packages' authors read |

So more was moved than was deleted. The specification lost no rule that replay depends on, and gained the rules of plans.

Running the new sections' commands found omissions, and no wrong command. The API's page did not say that a command finds a login. The table of conditions lacked `hold`,
and that a search counts waiting and scheduled jobs as running. The promise of replay did not except expired jobs.
