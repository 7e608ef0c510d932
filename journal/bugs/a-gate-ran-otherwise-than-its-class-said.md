# A gate ran otherwise than its class said

**Found by** an independent tester (a model), who compared shots with Qiskit's own simulators. Each run succeeded, with wrong shots.

| The researcher's gate | Ran as | Cause | Fix |
|---|---|---|---|
| Has only a matrix, and the name of a vendor's gate | The vendor's | It was sent as opaque, so nothing compared the two. | Its matrix becomes its definition, which the device compares with its own gate. |
| Sets its definition, and then needs a number | No gate | The client tried it with parameters, passed over the error, and left the empty definition in the gate. | `definition_of` drops a definition whose making failed. |
| Is a subclass of a standard gate, and is defined to do something else | The standard gate | Qiskit goes by the base class. | It is refused, since its matrix and its definition disagree. One that only spells the same gate otherwise still runs. |

**Tests.** `test_qiskit_definitions.py` has one for each, with no cluster.

**Cost.** A circuit's gates are looked at only if the program has such a subclass. Scripts' jobs of earlier editions keep the first and third behaviours, and are told of the third.
One that sent a half-made definition now stops at that difference from its record. A subclass that Qiskit has already dropped, as `copy()` does, [cannot be seen](../limits-of-connectors.md#a-subclass-of-a-standard-gate).
