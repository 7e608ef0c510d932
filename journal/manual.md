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


## For a reader from outside

Each shortening above kept the facts and removed the words between them. A design review then found many sentences that only their authors could read, such as "A long turn waits behind tiny stated windows",
and at least 20 terms in no glossary. Known issues filled over half of the README.

| Option | Verdict |
|---|---|
| Spell out every sentence, and keep every fact | Not tried. Plain sentences are longer, and the manual was already too long to read. |
| Define the missing terms, and keep the sentences | A reader would still have to unpack three rules from each sentence. |
| Keep fewer facts on each page, and say those in ordinary sentences | Chosen |

A fact stayed if a researcher needs it to choose an option, avoid a loss or understand an error. A fact went if `--help`, the specification or the error's own message already gives it.
Other corner cases moved to the ends of the entries on [scripts](scripts.md#fine-points), [sessions](python-sessions.md#fine-points-of-the-client), [search](search.md#fine-points), [circuits](circuits.md#corner-cases),
[the language](own-vm.md#small-differences-from-starlark-go) and [the API](gateway.md#finer-points-of-the-api). Those lists are still terse.

| By `wc -w` | Before | After |
|---|---|---|
| The README | 1,780 | About 820 |
| The eleven pages for researchers | 19,555 | About 17,450 |

Those entries grew by about 1,700 words, so again more was moved than was deleted.

- **The README** has one line for each kind of known issue. [Limits](limits.md) and [workarounds](workarounds.md) have every case, each with what to do. Each proof in the former now begins with the limit that it proves, but the proofs themselves were not rewritten.
- **Sections begin with a case.** "Every start begins with the files that the job first found" became a script that appends to `results.csv`, and then the rule.
- **Common words replaced private ones** where no flag or field depends on them: *fixed time* for *stated time*, and *scheduler* for most uses of *grid*. The glossary gained the rest, such as *heir*, *lineage*, *lease* and *continuation*.
- **The promises left their table.** A cell of 100 words became a list of conditions.

To find what was lost, we again listed every quoted name and every figure that was in an old page and in no new one. That brought back `--share`, `--readable-by`, `shown_state` and `retry_after_ms`.

Following the pages on a running cluster found three false statements. The help of `hold` showed a flag that does not exist, so the test of the manual's commands now reads the help texts too.
The tutorial said that `submit --wait` prints a bare result, where it prints the job's status. And `reprise faults` lists exposed projects only with `--json`.

The pages for operators, providers and developers went from 26,500 to 24,500 words. Rare cases moved to the ends of the entries on [operations](operations.md) and [providers' kits](provider-kits.md), and the agents' protocol joined the specification, which already had its layouts.
Following their steps on real processes found three gaps. The setup gave workers no zones. A restore with the old credentials is refused once a founding journal node has been replaced. And after a restore with `init`, every client's file needs the new authority.
The first draft of those pages also dropped five proven limits. The table in [limits](limits.md#the-limits-and-their-tests), which says where the manual states each, brought them back.

## Followed by a new user

A model that had not seen the project ran the README's commands from a release archive, and most of the tutorial's from a clone. Each worked. It then did tasks from the manual alone, and [tried to break them](finds-of-a-new-user.md).

| The manual | Now |
|---|---|
| Had you update clients' files after a restore, and then correct their addresses. In that order, `update-clients` refuses them. | The addresses come first, and the error says so. |
| Did not say that a restored cluster lacks the old settings and signing key. A script that needed packages missed its booking. | It says both. |
| Said that `max_circuits` decides whether a backend gets lists | It excepts simulators. |
| Said that a rerun prints `differs`, which only its JSON has | It names `compared`. |
| Did not explain `default+packages`, `holder`, or how a notebook's cells are counted | It does. |
| Began the tutorial only from a clone | It covers a release too. |
