# Kits for providers

## The problem

The driver interface was internal, polled, and could not block, so no provider could use it. Nothing but our own simulators had
ever stood behind an agent. Devices gave only their size, so `transpile` could not target one, and a device that did not
refuse a long command was given three windows for it. Of the options below, only those in bold were built.

## One agent

| For Python | Why not, or why |
|---|---|
| Speak the wire protocol | A second copy of fencing, logical time, retries and the order of closing, which the simulator would not test |
| The Go agent starts a command from its configuration | Every node reads that file, and the first release refuses keys that it does not know |
| **Python starts `reprise agent`, and they share two pipes** | Nothing listens, and either one's death closes a pipe and stops the other |

The pipe is a client of the public Go kit, and that kit shares `device/runner` with the simulated devices.

Two processes add one hazard: Python can be paused while the agent is not, and wake to a command whose window is over. So a command carries
its deadline, which Python checks before it starts, and the agent gives the device nothing else until Python has answered. A pause between that check
and the equipment's start remains; only equipment that checks the fence and the time can close it. Researchers' JSON crosses the
pipe as text, since a circuit with 900 nested blocks would otherwise overflow Python's parser in the thread that serves every device.

## From OpenQASM to a backend

Qiskit's full importer is a separate package, which we could not install, and it would read other dialects than the simulated devices do.
So **our compiler has a second output**, a listing of standard gates and structured control flow, and Python only builds objects from it.

- Qiskit's exports define `ecr` and `rzz` anew. Expanding them would send a transpiled circuit back through the transpiler, and trusting the name would
  run the wrong gate for a circuit that defines its own `x`. So a definition counts as standard if its matrix is, up to a phase.
- Conditions are evaluated for every value of the bits that they read, up to ten, and sent as `and`, `or` and `not`. Translating operators would have
  meant matching our widths, signs and casts to each backend's.

## Descriptions

| Option | Why not, or why |
|---|---|
| In the journal, with the agent's start | It changes the grid's checkpoints for data that decides nothing, and a new calibration would need a restart or a new record |
| **Ask the agent** | Always current, and no rule changes. As an action of `ControlDevice`, an older agent just refuses it. |

The price is that a dead agent's devices cannot be described. The backend then warns and assumes all gates. What a result was taken under is still journaled, as settings.

## Scheduling

Qiskit 2.5 looks up durations by listed qubits. Listing every pair gives the target a coupling map, and then `transpile` widens each circuit to the whole
device, which breaks observables that match the circuit. An earlier try overrode only `durations()`, and failed in the padding pass, which reads
`target.get(name)` instead. Overriding both works. Without a coupling map nothing lays the circuit out, and the scheduler refuses registers not called `q`, so the
package registers a translation stage that applies the identity layout when scheduling is asked for. The simulated devices' durations are nominal: they do not pace the simulator.

## At most once

The test counts calls of `AerSimulator.run` by command id, in a file that outlives the process. With a command held inside the backend, it kills Python, kills the agent,
kills the journal's leader, and pauses the agent until the grid gives it up. Each circuit's answer spells its own number.

## Fine points of the kits

- A forked Qiskit backend is pickled for each command, so it follows every change. While it cannot be pickled, as with an `executor`, or if you put one of your own in its place, it runs in your process. With `isolated=True` it always stays in the fork. A backend of your own, or one that cannot be pickled, then follows only those options and run options that can be.
- A served backend's results are bounded. A command whose result could pass 2²⁷ bits (its bits times its different outcomes, or if streamed, its shots) is refused with the shots that fit, and sessions split it.
- In a circuit that the kit transpiles, a barrier goes before each measurement that overwrites a bit.
- In `command.circuit`, each qubit of a barrier or delay counts as a step, and conditions may have 2 million terms in all.
- A `check` that hangs is tried again beside it, up to 16 at once. At its start, the agent waits up to 30 s for each device's first.
- An isolated device gets `SIGURG` during a command, to tell a pause from work.
- A Python provider in which no thread can run for two minutes prints its tracebacks and exits.
- Aer, `BasicSimulator` and the fake backends are isolated by default. Subclasses of them, or of `BackendDevice`, are not.
- An isolated process starts from the state at `serve`, but with every generator of `random` and NumPy seeded afresh. Any other kind needs `command.seed`. Programs that it starts are killed with it.
- Aer refuses some circuits that begin with a `while` loop (`Invalid jump destination`), which fails only that command. `enable_truncation=False` avoids it.
- A served backend's target lists its own gates too, unless their angles are fixed. A researcher's gate that only shares such a name runs as it is defined. A result without `memory` gives shots in random order. A circuit that names physical qubits is transpiled starting on them.
- `command.circuit` refuses variables that change while the circuit runs, delays that are not a plain length, and conditions on over 10 bits other than `==` and `!=` with numbers.
- A shot that comes after `run` has returned is dropped. One with a whole number past 64 signed bits, or nested over 200 deep, fails the command.
- A command that has had a whole window and not finished fails for good, unless the process was paused. A Python device that holds the interpreter's lock looks paused, so its command gets `window_ended`, and a session tries it three times.
- A served backend's job is asked about at most 17 times a second, and keeps the device until it is known to have ended, however often asking fails. Each circuit is named by its command's id.
- Transpiling always uses one seed. Mitigated circuits are never routed, nor are loops with `break` or `continue`.
- A sweep's row has `.ROW` after its id. A row of Qiskit's primitives has numbers as its angles, and no `inputs`.
- `command.circuit` lists a provider's own gate by name, with the circuit's `definition` of it, if the target gives it a `width` and `params`.
- The kit streams those shots of a `Sampled` that `shot` has not reported. Sessions join the pieces of a split command only by documented keys, and a row keeps any other entries as `extra`.
- If a command is abandoned for lack of news, an outcome that `run` still returns is delivered. A window that waits for an abandoned command is refunded.
- Results without commands, and outages with a stated end, are beyond the kits. They need [the protocol](../docs/specification.md#the-agents-protocol).
