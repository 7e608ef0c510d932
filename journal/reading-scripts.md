# Reading a script's record

A script's job is a Starlark program that logs what Python tells it. The tools for past runs therefore worked on it, but answered about the wrong program.
`why` ended at a client's message, a dead script read `running`, and `diff` found that equal runs differ.

## Where `interrupted` comes from

| Option | Verdict |
|---|---|
| A new value of `JobState` | Not built. Released clients take any value from `SUCCEEDED` up as final, and Python's raises on one that it does not know. |
| The cell tells the grid | Not built. Lists would need no look-up, but it adds a rule and a crossing for something that decides nothing. |
| Each client reads the log | Not built. It would be written three times, as the flag for `starting` was. The web page's list had lost that flag. |
| **The gateway reads the log, and sets `shown_state`** | Chosen. It searches backwards, and remembers for each job how far it has looked. |

A look waits for the present epoch to be verified, so a status that follows an interruption shows it. Callers wait a second at most, and then get the last state that the node knew.
The same place takes the Starlark frames off a failed script's error.

## Diff

Two equal sessions differed at their first message, by a random tag, and a changed angle came fourth, as two hashes. Renaming tags would have mended only that:
windows, retries, heartbeats, polls and the cutting of streamed shots all follow timing too. So Python's jobs are compared by what was asked, got, printed and emitted.
`--kind` still compares the raw records.

The first version listed every thread. Qiskit's primitives start one for each call, so a VQE filled the list with one finding. Now only the first of each kind is kept.

## Why

No replay can tell which outcome a line of Python used. The chain therefore goes to the last outcome before it, and says that any earlier one may have counted.

## A stranger's script

Checking file names keeps unpacking inside the rerun's folder, but the script itself can do anything, and so can a step's pickled result. A signature shows only that some researcher ran it.
So others' jobs and evidence run under bubblewrap, and without it the rerun is refused. One's own run unconfined, as they did the first time.

The whole file system stays readable, since environments and large data lie anywhere, and there is no network to send them to. A read-only mount does not close Unix sockets,
so `/run` and each socket in `/proc/net/unix` are covered. That misses a socket outside `/run` that is made later or in another network namespace, and those of other running scripts.

## Aer

`AerSimulator.from_backend` needs a coupling map and each gate listed for each qubit. With those, the transpiler widens every circuit to the whole device. Both read `target` and `coupling_map`,
so the two properties look at which package is calling. Patching Aer instead would mean importing it for every user.
On 24 qubits, one gate on all pairs took Aer 0.55 s to model and 0.53 s more on each run, so only `cx` and `cz` are listed.

## Measured

One run each of `examples/hydrogen.py`, with 50 commands, on three cores that the cluster shared: the job took 2.2 s and its rerun 1.8 s. Its evidence has 80 KB, and verifies in 16 ms.
