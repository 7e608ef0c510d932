# IBM Runtime programs

## Problem

Each of three IBM tutorials needed 7 to 11 statements changed, and lost the decoupling that it asked for. There was no service, session or batch under IBM's names,
no `usage()`, and no twirling in the Sampler. IBM's package could not be installed to test against, so its behaviour was read from its source and its guides.

## Where things went

`reprise.qiskit.runtime` holds only names, defaults and modes. Whatever changes a run went into the primitives that existed, so both have it.

| Option | Against |
|---|---|
| A provider for IBM's own package, by imitating its HTTP API | Its runs would be in no script's record, and it could not be tested. |
| IBM's names as aliases of ours | The defaults differ: 4,096 shots, readout correction, and a status that is a text. |
| **A thin layer over our primitives** | Two classes for each group of options whose defaults differ |

- An option that a backend in the client's process cannot carry out is refused, where IBM warns and goes on.
- `backend("ibm_fez")` and an account's arguments warn and go on. Refusing them would end most programs at their second line, and no result hides which device made it.
- IBM takes a native circuit's qubits as the device's. A provider would place such a circuit anew once twirling had added its gates, so the layer gives it a layout first.
- IBM refuses a circuit that is not native. The layer leaves it to the device to translate.

## Decoupling and twirls

The order is folding, layers, decoupling, twirling. The first two change the idle times. Twirling comes last because its angles are inputs, which no scheduler can time.
Decoupling is Qiskit's pass, on the qubits that the circuit uses: pulses on the others would make a simulator's state as wide as the device.

IBM's default strategy also twirls the qubits that idle through a layer. `layers.py` marks those with a labelled barrier, which survives scheduling.
The Pauli that undoes one layer's is merged with the next layer's, which halves the added gates. A test compares the matrix of each row with the circuit's, for every strategy.

A Sampler's twirls are rows of one sweep, as an Estimator's are. A measurement is inverted only if nothing in the circuit reads its bit, and its qubit is turned back if it is used again.
The shots are rounded up to whole twirls, and cut back to the number that was asked for. The Paulis come from an unseeded NumPy generator, which a script's job seeds, so a resume asks for the same rows.

## A job's time

`max_execution_time` and `usage()` count the time on the device, and not that in the queue.

| Option | Against |
|---|---|
| A timer in the client | It dies with the client, counts the queue, and differs in a rerun. |
| A turn of that length | A session shares its turn between jobs. |
| Times from the log | Not in a script's record, and too late to stop anything |
| **A clock in the session's program** | A booking that an earlier release opened has none, and refuses a limit. |

Each outcome carries its batch's time so far, so `usage()` and `metrics()` are replayed like any result. A session's `max_time` uses the same clock.
In a booking, the command that meets the limit runs on in the device, as after a cancellation.

## Times

`python/bench/runtime.py` runs the six examples on `aer/q0`. These are seconds from start to exit, each from one run. The cluster, Aer and the script shared three cores of a machine at a load of about 50.

| Program | Small: plain, `run`, `submit` | Large | Plain, `run`, `submit` | On the device, of the first |
|---|---|---|---|---|
| `ghz` | 1.8, 1.5, 2.1 | 100 qubits | 23, 22, 21 | 21 |
| `chsh` | 5.4, 5.2, 5.5 | 101 angles, 12,928 rows | 51, 48, 52 | 49 |
| `coherence` | 1.1, 1.2, 1.9 | 156 qubits | 1.8, 3.7, 2.2 | 0.6 |
| `feedback` | 2.4, 2.7, 2.9 | 21 qubits | 5.6, 5.8, 6.5 | 4.3 |
| `mitigation` | 3.9, 4.0, 4.4 | 50 qubits, 100,000 shots | 32, 33, 35 | 31 |
| `qaoa` | 4.8, 5.5, 5.8 | 8 nodes, routed anew each time | 17, 27, 14 | 15 |

Each way adds 1 to 3 s to the device's time, with Python's start and the transpiler. The worst gap left is a small row: 3.8 ms, of which the simulation is 0.9, and the rest is its way through the agent and the forked process.
A round of a Sampler's loop on `alpha/q0` takes a median of 5.3 to 5.7 ms through the layer, and 4.7 to 5.1 without it.

## What went wrong

- In a booking of the last release, `usage()` gave 0. It now raises.
- The clock counted [an agent's silence](bugs/a-drain-used-up-a-jobs-time.md), and a session's usage [its script's interruption](bugs/a-sessions-usage-counted-its-scripts-interruption.md).
- `service.jobs()` missed a job that had just been submitted, and so `Session.cancel()` from another handle cancelled nothing. The log is some epochs behind the receipt. Both now wait for the log to reach the present.
- A job that ended in the epoch in which its window opened had a usage of 0, and did not start its session's `max_time`. It now counts a millisecond.
- The first test expected a spent quota to fail a job. The job waits, as any request in the queue does.
