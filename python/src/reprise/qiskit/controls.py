"""Qiskit controls a gate by its name and those of its parts, even if it only shares that with a standard gate."""

import numpy as np
from qiskit.circuit import ControlledGate, Gate, Operation
from qiskit.circuit.library import UnitaryGate, get_standard_gate_name_mapping

from .definitions import definition_of, is_redefined
from .errors import CannotRun

_STANDARD = get_standard_gate_name_mapping()


def as_meant(operation: Operation) -> Operation:
    """The operation itself, or if Qiskit may have misread what it controls, a gate with the right definition."""
    if type(operation) is not ControlledGate or (controlled := _renamed(operation)) is operation:
        return operation
    gate = Gate("controlled", operation.num_qubits, [each for each in operation.params if not np.ndim(each)])
    gate.definition = controlled.definition
    return gate


def _renamed(gate: Gate) -> Gate:
    """The gate itself, unless it or one of its parts has a standard gate's name without being that."""
    if type(gate) is ControlledGate:
        base = _renamed(gate.base_gate)
        if base is gate.base_gate:
            return gate
        return base.control(gate.num_ctrl_qubits, ctrl_state=gate.ctrl_state, annotated=False)
    if not _is_custom(gate):
        return gate
    if definition_of(gate) is None:  # Without a matrix either, its name is all that it means.
        return UnitaryGate(gate.to_matrix()) if gate.name in _STANDARD and hasattr(gate, "__array__") else gate
    own = {n: each.operation for n, each in enumerate(gate.definition.data) if not each.is_standard_gate()}
    changed = {n: renamed for n, part in own.items() if (renamed := _renamed(part)) is not part}
    if not changed and gate.name not in _STANDARD:
        return gate
    if gate.definition.num_parameters:  # Qiskit has bound only the definition that it made.
        raise CannotRun(f"a controlled gate {gate.name!r} has a standard gate's name, or holds one that has; rename it")
    renamed = Gate("renamed", gate.num_qubits, [])
    renamed.definition = gate.definition.copy()
    for n, part in changed.items():
        renamed.definition.data[n] = gate.definition.data[n].replace(operation=part, params=part.params)
    return renamed


def _is_custom(gate: Gate) -> bool:
    """Says whether its author, and not Qiskit's library, has given it its name or its parts."""
    if gate.name in _STANDARD:
        return is_redefined(type(gate)) or gate._standard_gate != _STANDARD[gate.name]._standard_gate
    return next((each for each in type(gate).__mro__ if str(each.__module__).startswith("qiskit.")), None) is Gate
