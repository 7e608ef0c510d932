# Sweeps

## The problem

A gradient step of 1,960 circuits took three times its shots' own 4.0 s, and twice as long as in Aer. The primitives bound and exported each point, and the
device parsed each again. The Sampler also journaled every shot as a result of its own, and three of four devices stood idle.

## Measured

`python/bench/sweeps.py` on a default local cluster and an otherwise idle 32-core AMD EPYC virtual machine: three fresh clusters for each commit, in turn, with one
timing on each. Aer has like noise and all cores, and every result is checked against it. The host was contended in the first round, which gave the longest times before and of Aer.

| Seconds | Shots' own | Aer | Before (7d163a99) | One device | Four |
|---|---|---|---|---|---|
| Estimator: 1,960 points of 28 parameters, 1,024 shots | 4.01 | 4.98 to 10.96 | 10.38 to 13.92 | 4.22 to 4.30 | 1.32 to 1.41 |
| Sampler: a million shots of 4 bits | 2.00 | 1.45 to 2.33 | 5.07 to 7.25 | 2.08 to 2.09 | 0.63 |
| The same of 8 bits | 2.00 | 1.93 to 3.06 | 5.05 to 7.84 | 2.07 to 2.08 | 0.61 to 0.63 |

With cluster and client on two cores of a busy machine, and before long rows were sent in pieces, the medians on four devices were 2.12, 0.70 and 0.90 s, against Aer's 4.67, 1.33 and 2.44.
Rows of very few shots are bound by the processor: 100,000 of one shot took 11 s there.

## Decisions

Only the options in bold were built.

| How rows come back | Why not, or why |
|---|---|
| In one outcome | A fault or a window's end loses all, and they are paid for again. Programs may choose it, since it is one call. |
| In pieces of a fixed size | Half of a row's counts, in key order, is no fair sample to go on from. |
| **One streamed result for each row** | The journal already keeps a stream's first results, without gaps. A session needs one number, the shots done, to go on. |

A streamed row is fitted to the window as a command is, so a row that is too long is split by the [existing rule](long-commands.md). No row is begun in less time than the quickest so far took.

| Packing | Why not, or why |
|---|---|
| Base64 | A third shorter on wide shots, but programs cannot read it, and pieces cannot be joined as text. |
| **A hexadecimal number for each shot** | One byte for up to four bits, and `int(text, 16)` reads it. |

| Providers | Why not, or why |
|---|---|
| A new call that takes all rows | It would suit equipment that compiles once, but every provider would have to report and fit rows. |
| **The kit calls `run` for each row** | Providers need no change. Each row has its own id and seed, and none starts without recent news. A provider may also [take several at once](lists-of-circuits.md#a-vendors-jobs). |

| Spreading | Why not, or why |
|---|---|
| One job that deals rows as devices come free | Best if devices differ in speed, but cancelling, standing down and recording would all need a second form. |
| **A session for each equal share** | The queue already gives each the first free device, and a script already records several. The slowest device sets the time. |

## Angles

Qiskit's exporter drops some brackets, and applies a custom gate's parameter twice. So the template is exported with bare slots, and such gates are written out. A linear angle
is printed from its slopes, which keeps a QAOA layer at two columns however many edges it has. Any other is computed by Qiskit for each row.

## What went wrong at first

A million shots of 20 bits took 2.7 s on two cores. The device was idle while each row of 2 MB crossed the cluster (0.3 s), and picking a register's columns by index took 0.25 s.
The Sampler now sends a long row as pieces that are in flight together, and slices the columns: 2.2 s. A session's own long rows still wait for each piece.

## Second reading

On a cluster, 22 kinds of gate with broadcast observables agreed with Qiskit's state vectors, as did loose, aliased and reordered registers. Of 23 odd angles, each agreed with Qiskit's binding.
Rows stayed right through `mailbox_full`, and a split row that moved began again. An annotated gate is refused with the advice to transpile. Three things broke:

- A provider that forwards only `command.program` no longer served the primitives. Binding every sweep in the kit would hide a researcher's own inputs from a provider that reads them. So the primitives mark
  their text, and the kit puts numbers into only those.
- [A continuation paid again](bugs/a-continuation-paid-again.md) for finished rows.
- A session that may move waits for a device that fails between two turns of one row. A queued request is not told that its device is down, so it [now asks the calendar](bugs/a-moving-session-waited-for-a-dead-device.md).
