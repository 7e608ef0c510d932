# A wide noisy device

## Problem

IBM's tutorials ask for 100 or 127 qubits, and compare results with and without decoupling. The simulated devices had 20 qubits and no decay.
Aer's model of a backend does not help: its decay has no memory, so decoupling can only add errors.

## The model

`aer/q0` has the lattice of a 156-qubit heavy-hexagon processor, and figures drawn once around typical ones. Instructions run as late as they can.
Each qubit has a fixed detuning of about 8 kHz, which its target does not state. An echo cancels that by itself, with no rule about decoupling in the simulator.
After 30 µs in superposition, 42% of shots are wrong, and 14% with decoupling, which is what T2 and readout leave. In short dense circuits decoupling costs about as much as it saves.

Two simplifications keep the steps few. A wait under 400 ns counts as a depolarising error, and a qubit's small errors strike with its next gate on two qubits.

## Making it quick

A twirled run is hundreds of circuits, so the cost of each call matters as much as that of a shot. Times are from three cores of a busy machine.

| Change | Gain |
|---|---|
| Leaving out what no measurement depends on, and simulating unconnected qubits apart | One observable of a shallow 50-qubit circuit needs a few qubits. Readout calibration needs one at a time. |
| A density matrix in NumPy, for up to 10 qubits | With the next two, 416 circuits of two qubits take 0.36 s, from 2.3. Aer's own matrix took 1.4 s for 148 steps on 8 qubits. |
| Errors that Aer checks and describes only once | Preparing 32 rows of a 100-qubit GHZ state takes 3.4 s under the profiler, from 14.3. |
| Building a listed circuit without Qiskit's checks | 1.0 s for 64 such rows, from 6.0. Every served Qiskit backend gains this. |

Wider groups go to Aer, as a state vector or as a matrix product state along the lattice. One trial shot shows whether the bonds stay within 32, and how long a shot takes, so that a session can split the command.

| Not built | Why |
|---|---|
| Sharing one draw of errors between shots | Several times quicker, but the error bars would be too small. |
| Taking 32 circuits in one call from the agent | Tried: 2,176 small rows took 6.0 s, from 8.8. But a loop's round went from 10 ms to 23, since the agent waits for more circuits, and wide rows got slower. |
| Cutting the bonds down | A wrong answer with no sign of it |
| Pauli frames for Clifford circuits | The detuning would have to be twirled, and a GHZ state of 100 qubits takes only 1.5 ms a shot as it is. |

## What went wrong

- Aer refuses a matrix product state by the memory that its gates could need at worst. With `max_memory_mb` at 2⁴⁰ or more it runs, and silently gives nearly all zeros. At 2³⁰ it is right. The test that compares the three ways of simulating caught that.
- Aer's process aborted on a circuit with a readout error before a condition. In a circuit that goes on after measuring, the qubit itself is flipped.

## One flag

`reprise up --aer` adds an agent to a new or an old cluster. Its node starts Python and talks to it as to any device of the Python kit, so `down`, restarts and upgrades treat it like the others.
It is off by default because it needs Aer, and because a backend for any device would be 156 qubits wide.
