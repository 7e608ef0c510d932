# A vendor's own gates

Ten of a served backend's own gates reached it as 50 standard ones. The unitary was the same, but the pulses and their noise were not, and nothing said so.

A gate crosses three borders: the device's description, the circuit's text, and the kit's listing.

| Question | Chosen | Not chosen, and why |
|---|---|---|
| What does a description say? | The gate's name, `width` and number of `params` | Its definition: that is code in the vendor's package, for any angle. So researchers take classes and equivalences from there, as they would without Reprise. |
| Which names does the text keep? | Those that a backend's devices list, as `NAME__N` | All names: that would change the requests of scripts that are already recorded. Asking for the target at each run would add a request to them. |
| What is listed by name? | Only a gate that the device declares with a width | Any name in its target: providers were promised standard gates alone. |
| Is a name enough? | No. The listing has the circuit's definition, and the Qiskit kit compares its matrix with the backend's gate. If that has none, the definition runs. | Trusting names, as Qiskit does: a researcher's own `pulse` ran rightly before, and would then silently do something else. |
| A gate with no definition | It is `opaque`, and other devices refuse it. | An empty definition, which a simulator would run as nothing |
| A gate against its direction | The circuit is translated from the definitions. | Failing, since Qiskit cannot turn it round. Such circuits ran before. |

The text still defines each gate, so it runs on any device, and through nodes that know nothing of this.

## Limits

- Qiskit cannot export such a gate with an open parameter, so a primitive sends each point as a command of its own.
- Twirling and folding need a gate's inverse, and the Paulis that it preserves. They write out a vendor's gate on several qubits.
- Gates at fixed angles, on over six qubits, or with classical bits are not listed. A vendor's transpiler plugin does not reach researchers.
- The target's own entry has no matrix, and Qiskit's levels 2 and 3 can fail on a circuit that holds one. The vendor's class has no such trouble.
