"""What Aer's ``from_backend`` needs of a device: each instruction listed for each of its qubits.

The transpiler must not see such a list, since it would then widen every circuit to the whole device. Both read the
same two properties of a backend, so those answer by who is asking.
"""

import sys
from dataclasses import replace
from itertools import permutations

from qiskit.providers import QubitProperties
from qiskit.transpiler import Target

from ..target import DeviceTarget
from .target import GATES, target_of

# Aer takes a millisecond for each pair and gate, on every run.
_PAIRED = ("cx", "cz")


def is_asking() -> bool:
    """Says whether Aer has called the function that calls this."""
    return str(sys._getframe(2).f_globals.get("__name__")).startswith("qiskit_aer.")


def spelled_out(described: DeviceTarget, qubits: int) -> Target:
    """Of the gates between any qubits, it keeps only cx and cz, if the device has one of them."""
    has_paired = any(each.name in _PAIRED for each in described.instructions)
    instructions = []
    for each in (each for each in described.instructions if not each.width):  # Aer has no device's own gates.
        if each.qubits or each.name not in GATES:
            instructions.append(each)
        elif (width := GATES[each.name].num_qubits) == 1 or each.name in _PAIRED or (width == 2 and not has_paired):
            instructions += [replace(each, qubits=some) for some in permutations(range(qubits), width)]
    target = target_of(replace(described, instructions=instructions), qubits)
    target.qubit_properties = target.qubit_properties or [QubitProperties() for _ in range(qubits)]
    return target
