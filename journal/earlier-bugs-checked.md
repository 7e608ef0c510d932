# Earlier bugs, checked under semantics 4

Scripts kept outside this repository first showed the bugs that earlier releases fixed. Someone who wrote none of semantics 4 ran 103 of those 104 cases again, and **no earlier bug came back**.
The one left out, a lane without a majority, has [passed at a smaller scale](bugs/crossings-fill-the-workers.md). Some cases needed [a port](experiments/ported-cases.patch), and no port was tried against a build that has its bug.

## The runs

Runs overlapped on six cores of a machine whose load was about 40 to 130.

| Commit | Cases | Verdicts |
|---|---|---|
| `c9b715ce` | The 98 lighter cases, unchanged | 88 clear. Ten could not run: nine that needed a port, and booking out of order (below). |
| `c9b715ce` | 20 of those, with the ports | All clear |
| `c9b715ce`, `09fbddb7` | Booking out of order, on both builds at once | Both clear |
| `c9b715ce` | One worker left, for 12 minutes | Clear. The worker grew from 225 to 554 MiB of its 1,024, and the run does not show where that ends. |
| `f6d68d1c` | The port of Python's timeout | Clear |
| `d37e7259` | Many sessions, long lists of names, and wide jobs that fail | All clear |
| `09094ff7` | 35 on archives, recovery, placement and replies, with the ports | 33 clear. Two could not start (below). |
| `78745875` | Those two, and the other cut of workers | All clear |
| `78745875` | Many large programs | Clear. Room ran out after 197 jobs, and after 191 in a run of `09fbddb7` that was ended there. |
| `78745875` | 20 on bad memory, bookings, Python and agents, with the ports | All clear |
| `c9b715ce` | The 28 cases of bugs that were open at `09fbddb7` | 16 clear, 11 show, and reading history serially could not run |
| `c9b715ce` | The two ports of those | A deleted segment is clear. Reading history serially still shows. |
| `78745875` | The 14 of those that this release must end, and a session that never expires | All clear |

The ten other open bugs that show are not this release's: a shared session that a dead lane freezes, room that counts idle workers, a dead spare that blocks restarts, later runs that overtake,
work stranded beside idle devices, a quota that refuses small runs, short jobs that idle the devices, a small device that breaks `any`, the diff of equal sessions, and Aer made from a backend.

Three cases failed in their set-up for other reasons than a new rule:

- **Booking out of order** had booked 1.39 of 1.62 million windows when its 200 s ended, at a load of 100 to 133. Side by side at a load of about 85, the whole case took 101 s, and 93 s on `09fbddb7`.
- **A part that is behind** drew one TCP port for two nodes, which `init` refused. The script now draws distinct ones.
- **Workers cut from their lane** met an unknown authority's certificate at one node's address, at a load of about 40. Most likely another cluster had taken that address, but the nodes' logs were not kept. The next run had a network of its own.

## The ports

| Case | What stopped it, or hid its fault | The port |
|---|---|---|
| A missing receipt, old damage (two), and a check that misses damage | Lineages have prefixes | Looks under the prefix |
| A second cluster on one archive | The founding refuses it | Accepts only that refusal, and still checks the first cluster and its restore |
| A loss accepted without the archive | Any exit of a node passed | The exit must name the archive |
| Full disks (two) | A founding needs the archive | Founds first, and then takes the archive away. The disks still fill. |
| A later field in an old journal | There is no rolling upgrade | Upgrades with a full stop |
| Python's timeout while nothing is verified | One worker alone gives no reply | Asks with one worker, and also while another lane lacks a majority |
| A recovery that poisons a sound lane | The nodes waited for a missing one, so no recovery ran | Names that node in `--lost`, and requires a replay |
| A recovery that stalls a data lane | It killed recovering nodes after 3 s | First waits up to a minute for leaders, as the manual says |
| A late repeat of a change | The command reads a version first, so may avoid the stalled node | Also sends the stalled attempt by hand |
| A worker with bad memory (six), and a false divergence | The gate hides the wrong copy, and no wrong crossing is stamped | Requires a logged `divergence`, unless the worker is killed first. No fault excuses a wrong reply or call. |
| A deleted segment | A restore still needs every segment | Requires only that `reprise cluster` reports it |
| Reading history serially | Its mock of S3 ignored a listing's delimiter | The mock honours it |
| Joint bookings that stall the grid | Its windows pass the default bound on stated times | Raises that bound first |

## After the new route, replies and queue

Another reader, who wrote none of those, ran the cases with their ports, two or three at once, at a load of 20 to 130. **None showed its bug.**

| Commit | Cases | Verdicts |
|---|---|---|
| `f390ca73` | 41 on the route, replies, sessions and recovery | 34 clear. The seven with bad memory could not start, as the line that they patch had been rewritten. |
| `f390ca73` | Those seven, patching the new line | All clear |
| `da973ec5` | 58 others, among them the calendar's | 57 clear. The benchmark that waits for room could not start, as the copy of the cases lacked its workload. It was clear once it had that. |

Two of the 58 had been begun at `f390ca73`, and were ended without a verdict to change the build.

**Five were not run**, for lack of time and disk: many large programs, one worker left, a lane without a majority, long lists of names, and wide jobs that fail.

## After files, zones, repair, overload and sweeps

A third reader, who wrote none of those, ran the cases with the same ports, up to seven at once, each in a network of its own, at a load of 14 to 183. **101 of the 104 were clear, and none showed its bug.**

| Commit | Cases | Verdicts |
|---|---|---|
| `329580e3` | 50 on replicas, full disks, archives, clients, Qiskit and replay | All clear |
| `329580e3` | Five open ones: a dead lane (two), room that counts idle workers, a minority's view, and a dead spare | All clear |
| `8c67d77d` | 22 on floods, memory and agents | All clear |
| `2db4c1f6` | 28 on bad memory, restores, keys, large schedules, and one worker left | All clear. That worker grew from 185 to 395 MiB in 12 minutes. |
| `2db4c1f6` | The smaller port of a lane without a majority | Failed at once, as it was called without its argument. It was not run again, for lack of disk. |
| `2f10de40` | Long lists of names, and wide jobs that fail | Both ended without a verdict, at 4.7 GB of disk |
| `fd34e104` | Long lists of names, and 25 again that later commits bore on | All clear |
| `fd34e104` | Wide jobs that fail | Ended without a verdict at 4.7 GB of disk, after 1,150 jobs. No node had died. |

**Not run**, for lack of disk: many large programs, and a lane without a majority.

Three open bugs or groups of them have steps and no script:

- **A total outage, and a removed machine's keys.** The project's own tests passed at `2db4c1f6`, the first with a real Prometheus. They are no independent check.
- **Ten faults of the web page.** At `329580e3`, six of the project's tests in Chromium and three new trials found eight mended. A busy job still opened pages before its fault's records, and a job in a call to a service read only as running.
  `8c67d77d` mends both. The first form of one of its tests failed by listing faults before the catalog had any. All the page's tests passed at `fd34e104`.
  Only a job's own page names the service, since that takes a replay, and only for `call`.

| Commit | Simulated seeds | Violations |
|---|---|---|
| `fd6ba1fb` | 400 from 1338140645 | None |
| `2db4c1f6` | 800 from 1304050574 | None |
| `fd34e104` | 600 from 808186107 | None. A time limit cut their recoveries short, and cut a second run of only the recoveries after 595 seeds. |

## After the horizon, sign-on, joining and studies

A fourth reader, who wrote none of those, ran the cases on six cores at a load of up to 390, where a sync could take over 2 s. Each repeat is listed.

| Commit | Cases | Verdicts |
|---|---|---|
| `a953c0f0` | The 28 of bugs that were open at `09fbddb7` | 27 clear. Reading history serially showed: each of 214 segments added 24 ms, against a limit of 20. |
| `a953c0f0` | 84 of earlier bugs | 80 clear. Submitting beside a paused replica showed, and so did a recovery that stalls a data lane. The two large schedules could not book their windows in 200 s. Six more were ended, as the next build had begun them. |
| `b50ac74b`, `09fbddb7` | Submitting beside a paused replica | Clear, and shows on `09fbddb7`. Both builds exceeded the case's limit of 1.5 s before any pause, so it decides nothing at this load. |
| `a953c0f0`, `811417a5` | The stalled data lane, with its logs printed | Both clear. The case kills a recovering node after 3 s, which most likely ended the first run's recovery. That run's logs were not kept. |
| `b50ac74b` | Its port, and the recovery that poisons a lane | Both clear. The lanes took 8 s to have leaders. |
| `8f1e9c15` | 29 on Python and agents | All clear |
| `96efe111` | The two large schedules and reading history serially, once the cores were free | All clear. Each segment added 2 ms. |

**Not run**, for lack of time: many sessions, many large programs, a lane without a majority, long lists of names, and wide jobs that fail.

### Upgrades and documents

Each release ran a cluster from `up` and one from `init`, with four running jobs, an open window and a later one, and was upgraded by the changelog's steps.
The check compares hashes, records, the jobs' state and the later window's times, uses an old token, request id and evidence file, restarts once more, and replays everything.

| Commit | Check | Result |
|---|---|---|
| `a953c0f0` | Six upgrades | All failed. Three called `rerun` without `--program`. In the others an example's window of 2 s ended too soon, once under the old release. |
| `162291dc` | The same, with that flag, and not relying on such a window | All passed |
| `a953c0f0` | The README, from a release archive and from a clone | Both passed |
| `a953c0f0` | 16 tests of `09fbddb7`'s documents and examples | 13 passed with its Python package, and 14 with the new one. The others failed with `window_ended`. |
| `b50ac74b`, `09fbddb7` | The same, side by side | 14 and 15 passed, and 15 on `09fbddb7`. The supervised example failed with `window_ended` in all three. The old package cannot set a quota, as the changelog says. |
| `96efe111`, `20b56b3a` | The same on free cores: the new package, and then the old one, now requiring that refusal | All 16 passed with each |
| `a953c0f0` | `scripts/record-corpus --new` | A first run was ended in slow tests, and time limits cut two trials of its steps. The second finished, and the golden tests of semantics 4 passed with its output. |
