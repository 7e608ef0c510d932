# Retries of any age

## Problem

A Python send was interrupted, and the next one came eleven minutes later. The client repeated the message in doubt, the lane had forgotten
its stream, and 100 and 1 totalled 201. A request id had the same ten minutes, and an agent's stream thirty days.

## Messages

A plain HTTP caller sends a session, `seq: 1` and nothing else. Its retry and a new session look alike, so a lane must remember the one, or refuse both.

| Option | Fault |
|---|---|
| The client gives up after ten minutes | Rests on every client, and on its clock, which stops while a laptop sleeps |
| Refuse an unknown stream unless `after_epoch` is recent | Every documented `curl` call to a job older than ten minutes would fail |
| Search the job's inputs in the history | A new session's first message would cost as much as the job is old |
| The cell remembers | It can refuse only after the acknowledgement, and strangers' sessions would count against its memory |
| Remember for ever | A lane's state grows with every job that it ever had |
| Remember while the job lives, and refuse only past a bound (chosen) | A data lane must learn which jobs have ended |

The lane's leader asks the grid every 30 s about jobs with idle streams, and journals the answer. The bound falls on the cells with the most
sessions, so a busy service cannot make a neighbour's retries fail. Refusal needs no clock: a message is never placed before its `after_epoch`, so if that is later than
all that the cell has forgotten, no earlier copy can be among those. It does need the retry to be unchanged, and the Python client used to raise the epoch.

### Sessions that the first release forgot

Those are gone from the lane, so the change of rules sets a horizon for every cell. Refusing all below it would fail each `curl` call, and each old Go client, to a job
from before the upgrade. So the search that was too dear for every new session runs for these alone: the gateway reads the cell's inputs up to ten minutes before
the change, which for a younger job is none. It drops what it finds there, and refuses only if that takes over 2 s. The same search now softens the other horizon.

### Short jobs

A lane kept an ended job's sessions for ten minutes, and holds 2^20. So it could start 1,750 jobs a second that each get a message, and no more after ten minutes.

| Option | Fault |
|---|---|
| A higher bound | 5,000 a second would be 3 million sessions, and 120 MB in each checkpoint. |
| A shorter period for ended jobs | A gateway searches the journal only for a job that it knows to be old. Half of the period is its margin for a pause, and a repeat that outwaits it is saved twice. |
| One horizon for the lane | Every new session without a recent `after_epoch` would need a search, also of a service that is years old. |
| **A bit for each job in place of its sessions** (chosen) | A retry after 20 s costs a search of that job's inputs. |

The bit lasts as long as the sessions would have, so the lane itself says when it cannot tell, and no margin shrinks. Sixty-four jobs share an entry, so ten minutes at 5,000 a second take 47,000.
Only a lane with 65,536 sessions does this. Its leader asks the grid every 2 s, about as many at a time, so that neither pauses for long. That would carry about 30,000 a second; `TestShortJobsDoNotFillALane` plays 5,000. It waits for semantics 6, since it changes the ledger.

## Submissions

The catalog has every job, so the gateway looks the id up there, and passes on the time that the catalog had reached. The grid remembers
the ten minutes after that time, and drops the submission if it arrives later, as it could from a paused gateway.

That makes a submission wait for a catalog, and all catalogs can be rebuilding at once. So the clients, which make up most ids themselves, state
a time of the cluster's at which the id was unused, and skip the look-up. It is a header, since the first release refuses an unknown field in JSON.

The content is compared with the job's spec, not with a stored hash, so that it works for jobs of the first release. Sharing and
the choice of a project change a spec, so a retry may name fewer researchers than the job has, or no project.

## Agents that write into others' jobs

Any agent could put results in any cell, which logged them as rejected: a way to fill a stranger's log and change its hash. A lane knows nothing of
windows, so the cell decides: it ignores an agent that it has never heard of. Our first version broke promise 3, which the chaos test showed. An honest
result can overtake a deferred grant, and the other parts of a finishing job are never told of a spread window. The grid now names the agent to such a part at once.

A part that has ended keeps no state, so it still logged a stranger's results. These were weighed on paper:

| Option | Fault |
|---|---|
| An ended part ignores all results | Honest late ones must be logged |
| It keeps its agents for a while | After that it must choose again, and the inputs still fill the journal and the job's evidence |
| The leader asks the grid | The first result of each window waits for the grid, and all behind it |
| Signed tickets in the schedule | Agents of the first release have none, and a forger can claim to be one |
| The lane's ledger reads the decisions that pass through it (chosen) | Every replica decodes them, and the memory needs a bound |

A result waits for the epoch of its grant, in which the grid names its agent, so the leader can refuse without asking anyone. The grid had to name agents to ended parts too.

Two cases stay open. Under semantics 1 a grant can be deferred behind its results, and old ledgers kept no agents, so nothing tells an honest agent from a forger; refusing
would lose results. Parts that started then listen to all. And an ended part is unguarded once 32,768 others have started in its lane after it.
