# A Python script as a job

## Problem

For Python, Reprise was a device queue with a log. A chemistry run died in a 40 s outage, held its device for 30 s after its death, and left
evidence whose result was `{"rule":"closed"}`. Yet 27 lines could feed its recorded outcomes back to it, and it printed the same energies.

## Where the record lives

| Option | Against |
|---|---|
| New inputs and states in the grid | New rules to replicate, replay and keep for ever |
| A job for the record, and one for each session, as before | A command and its entry go to two jobs, so a crash can part them. Writing the entry first costs a round trip, 3 ms or more. Evidence would span jobs. |
| **One Starlark job, whose processes are the sessions** | All sessions share one project and one memory |

Only the last was built. `script.star` logs an entry and passes its commands on in one step, and takes an incarnation's messages only without a gap.
So a crash cuts off a suffix, and a command that reached a device has all its causes on record. Nothing need wait to be saved. A wait without a timeout has
no entry, since the replies in the log settle it. A `session.run` is therefore one message, as in a plain session, and needs no receipt.

A call that acts outside the job first waits for the job's confirmation. Its request id, or its messages' numbers, follow from its place, so a repeat does nothing.

Silence is counted in beats of a second. With a deadline, the leap of the clock after an outage would interrupt every script, and give up its booking.
An incarnation that was only silent goes on, unless another has begun. Releasing a window would cut off a command that was paid for, so a session sends only about 2 s of commands ahead, and frees the device between rounds.

## Who talks to the cluster

The script's client asks the `reprise` command over a Unix socket. A recorder in Python would need `httpx`, a token inside the script, a copy of the record
in each process of a pool, and a heartbeat that a long call into C can starve. It could not report its own SIGKILL either. In Go, a rerun is the same host without a link.

## Naming a request

A request is known by its **strand** and its position there. One order for the whole script would stop any that has threads. Matching by content alone would hand one thread's
shots to another that ran the same circuit. A strand is a thread, a process, a pool's task or a step, and is named after the strand that started it. Each kind of child
and each module's seeds are counted apart, because a library may start a thread or a generator at its first use, which a skipped step moves.

Labels are not compared, and the script gets its present ones back. Qiskit numbers unnamed circuits by a global counter, which threads and skipped steps shift.

Threads that share a list can swap items, which [a queue's](bugs/threads-that-shared-a-queue-could-not-resume.md) do not. If one asks for commands that another's record has, it waits a minute for the other to claim them, and otherwise stops.

## Output

Counting lines fails when only one incarnation prints one, such as a notice that a cache is being built: the next new line is then taken for an old one. Comparing text fails on
elapsed times. So a line is placed between two requests of its strand. Only lines after the last logged such place are compared, and without their numbers.

## Transpiling

The first guess was Python's hash order, but with `PYTHONHASHSEED=0` and one thread, five processes still gave three circuits. They parted in `TwoQubitPeepholeOptimization`,
which chose `cry`, `crz` or `rzx` for one block. On a target without error rates those tie, and the choice is made in Rust.

Recording each transpiled circuit would cover any cause. But a circuit has no canonical form to match, and its parameters would have to be swapped for the script's. Instead, the two
synthesis passes see one two-qubit gate for each pair. Ten circuits were transpiled for six targets at four levels, without a seed, in three processes.
With seeds alone 25 of the 240 differed, and with the narrower target none. The cost is that a block may take two `cx` where one `crz` would do.

The same trial found five generators that draw from the system in compiled code: `quantum_volume`, `random_iqp`, twirling, Aer and rustworkx's random graphs. Each now gets a seed.

## Cost

The cluster and the script shared three cores of a machine at a load of about 30.

| Measure | Three runs, in turn |
|---|---|
| Mean of 1,000 one-shot `session.run`s, under plain Python | 7.1, 6.2, 6.1 ms |
| The same under `reprise run`, which has no HTTP in Python and no receipt | 5.4, 5.6, 5.6 ms |
| A whole resume through 10,000 commands, with two requests and a new goroutine for each | 4.5, 4.8, 4.9 s |
| The same, once a recorded submit brings its outcomes and is answered in place. The two were not timed apart. | 3.2, 3.0, 2.9 s |
| An empty script, from start to result | 0.26, 0.24, 0.22 s |

Two hundred scripts that waited until all had started, and then ran five commands each, all succeeded in 83 s on those cores.

A script with a pool, steps, polls and 150 sessions was killed at random moments, and went through 142 incarnations and a 70 s outage. Each of its 600 commands ran once.
Its log, its last run and a rerun had the same 600 lines.

## Second reading

| Tried | Found |
|---|---|
| Pauses, stops and kills with a command on the device | [Lost outcomes and a second run](bugs/a-scripts-command-ran-twice.md), now fixed |
| A step's arguments that are not plain data | [A stale result](bugs/a-step-gave-the-result-of-other-arguments.md), now fixed. `rerun --program` computes every step again. |
| A dead script's long batch; a rejected question | The first kept its device, and the second waited for ever. Both are fixed. |
| Two resumes at once, after a crash inside 1,500 commands, with sessions in steps and polls of `done()` | Each of 1,536 commands ran once, and the log equals a rerun. |
| Threads that share a list | The resume stops at the first swapped item, and pays nothing. Only a continuation gets on, and that runs commands again. |
| A BOM, CRLF, odd names, output that is not UTF-8, a binary outside the checkout | All work. Names and arguments that are not UTF-8 are refused at once. |

The crash test had come to accept `outcome_unknown` after a pause, which hid the first row; it no longer does. A real Python 3.11 is a stricter test of endings than an imitation of it.

Two tricks stay. Watching `SystemExit.code` is the only way to see `raise SystemExit(1)` from an exit handler, and if it ever stops working the ending is unknown, not a success.
Aer and the transpiler want different answers from one property, so anything plainer would need scripts to change.

## Fine points

- After the cluster has been out of reach, a script's new commands wait 7 s more, so that none goes to an agent that has died.
- A script's processes end with it, unless they leave its process group.
- While a job's log is slow to read, its status says `not confirmed`.
- A job that a [recovery has set back](../docs/recovery.md#jobs-after-a-loss), and left without a window, cannot be resumed. Use `reprise rerun --continue`.
- `transpile` repeats because it is made to synthesise with one two-qubit gate for each pair. In a pool of processes, each task gets its own seeds, which follow from the script's.
- In a new folder that lacks the recorded files, the script runs from a copy in `reprise-job-N/`, and the files that it writes stay there. It also gets those of its first files that the new folder has.
- An emitted value or a result is JSON. Keys become text, and must still differ. Tuples and arrays become lists. `job.outputs` does give back tuples, arrays and keys as they were saved. A masked array cannot be saved.
- The tags of a script's sessions go to its job. Tasks of `reprise.map` cannot tag.
- `reprise.map` cuts its items into 16 shares, or up to 256 with `shares=`. The script works from the first share and helpers from the last. A helper's result is used only if the step could be skipped, and it read the same files, environment variables and packages. Under `reprise run`, helpers get the default flags.
- On a runner, inputs beyond the first 32 MiB are read-only, and take none of `--memory`. A script there can list its owner's windows, faults and quotas.
- A runner saves a script's leftover files smallest first. It also does so for a job that is cancelled or terminated, but that job's evidence does not cover them. It skips a file if the script has saved something else under its name.
- A file of requirements may have names, versions, extras, markers, hashes and `-r`. The environment's own versions stay wherever they fit.
- A notebook's tracebacks call its third code cell `explore.ipynb[3]`. The executed copy keeps 4 MiB of what each cell prints.

### When a step runs again

A step is skipped only if its arguments are as recorded, and so are the variables that it does more than print. If one differs or cannot be pickled, the step runs again on its recorded answers.
The resume stops if plain data in the arguments differs, other than the elements of an array. A saved result refers to the script's own objects without copying them, and its paths follow the script's folder.

| If the step has | A resume |
|---|---|
| Stored up to 64 KiB of new numbers, text, lists, dicts or arrays in the script's objects | Stores them again, unless other threads were running |
| Changed files in the script's folders | Changes them again, if they are as the step found them. The record has 1 MiB of what it wrote, and your cache or folder has the rest. |
| Changed files while threads or processes ran, other than its own tasks in a pool | Runs it again |
| Changed a file that has two names, or one that stays open, other than a log or a small SQLite database without WAL | Runs it again |
| Changed files in other folders | Skips it, unless they were scratch files in a runner's sandbox |
| Changed anything else, such as a cache or a library's settings | Runs it again |
| Called `display` in a notebook, or printed, logged or warned into memory, as under `%%capture` | Runs it again |
| Raised an exception | Raises it again, or tries the step again if the script had done nothing since |
