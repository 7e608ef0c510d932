"""Writes any of Cirq's unitary operations as standard gates of OpenQASM, but for a global phase."""

import math
from collections.abc import Iterator, Sequence
from contextlib import suppress
from typing import Any, NamedTuple

import cirq
import numpy as np

from .synthesis import synthesised

_POWERS: dict[type[cirq.EigenGate], tuple[dict[float, str], str | None]] = {
    cirq.XPowGate: ({1: "x", 0.5: "sx"}, "rx"),
    cirq.YPowGate: ({1: "y"}, "ry"),
    cirq.ZPowGate: ({1: "z", 0.5: "s", -0.5: "sdg", 0.25: "t", -0.25: "tdg"}, "rz"),
    cirq.HPowGate: ({1: "h"}, None),
    cirq.CZPowGate: ({1: "cz"}, "cp"),
    cirq.CXPowGate: ({1: "cx"}, None),
    cirq.SwapPowGate: ({1: "swap"}, None),
    cirq.CCXPowGate: ({1: "ccx"}, None),
}
"""For each family, the names of some powers, and that of a rotation by π times any power."""

_MAX_MATRIX_QUBITS, _MAX_CHECKED_QUBITS = 7, 20


class NeedsNumbers(ValueError):
    """An operation can be written only once its symbols have values."""


class Step(NamedTuple):
    """A standard gate. Its angles are numbers, or SymPy's expressions."""

    name: str
    angles: Sequence[Any]
    qubits: Sequence[cirq.Qid]


class Translator:
    """Remembers what each gate came to."""

    def __init__(self) -> None:
        self._known: dict[object, tuple[Sequence[cirq.Qid], list[Step]]] = {}

    def steps(self, operation: cirq.Operation) -> list[Step]:
        gate, qubits = operation.gate, operation.qubits
        if not qubits or isinstance(gate, cirq.IdentityGate):
            return []
        if step := _standard(gate, qubits):
            return [step]
        key = None
        with suppress(TypeError):  # It has no hash.
            key = gate and (hash(gate), gate, repr(gate))  # Equal gates may differ by a phase, even under a control.
        if not key or key not in self._known:
            self._known[key] = qubits, list(self._compound(operation))
        first, steps = self._known[key]
        placed = dict(zip(first, qubits, strict=True))
        return [step._replace(qubits=[placed[each] for each in step.qubits]) for step in steps]

    def _compound(self, operation: cirq.Operation) -> Iterator[Step]:
        is_symbolic, qubits = cirq.is_parameterized(operation), operation.qubits
        if not is_symbolic and not cirq.has_unitary(operation):
            raise ValueError(f"a device cannot run {operation}, which is no unitary gate; it has noise of its own")
        if not is_symbolic and len(qubits) == 1:
            before, turn, after = cirq.deconstruct_single_qubit_matrix_into_angles(cirq.unitary(operation))
            yield Step("U", [turn, after, before], qubits)
            return
        for parts in _decompositions(operation):
            if parts is not None and _does_the_same(operation, parts):
                yield from (step for part in parts for step in self.steps(part))
                return
        raise (NeedsNumbers if is_symbolic else ValueError)(f"{operation} cannot be written as gates; decompose it")


def _standard(gate: Any, qubits: Sequence[cirq.Qid]) -> Step | None:
    if isinstance(gate, cirq.CSwapGate):
        return Step("cswap", (), qubits)
    for family, (names, rotation) in _POWERS.items():
        if isinstance(gate, family):
            if gate.exponent in names:
                return Step(names[gate.exponent], (), qubits)
            return Step(rotation, [gate.exponent * math.pi], qubits) if rotation else None
    return None


def _decompositions(operation: cirq.Operation) -> Iterator[list[cirq.Operation] | None]:
    try:
        yield cirq.decompose_once(operation, None)
    except (TypeError, ValueError):  # A gate's own code may need numbers.
        yield None
    gate, qubits = operation.gate, operation.qubits
    if isinstance(gate, cirq.ControlledGate) and isinstance(inner := gate.sub_gate, cirq.YPowGate):
        turn = cirq.XPowGate(exponent=inner.exponent, global_shift=inner.global_shift)
        controlled = cirq.ControlledGate(turn, control_values=gate.control_values)
        yield [cirq.S(qubits[-1]) ** -1, controlled.on(*qubits), cirq.S(qubits[-1])]
    if len(qubits) <= _MAX_MATRIX_QUBITS and cirq.has_unitary(operation):
        yield list(synthesised(cirq.unitary(operation), qubits))


def _does_the_same(operation: cirq.Operation, parts: list[cirq.Operation]) -> bool:
    """Tries both on one state. Cirq may drop a gate's phase when it decomposes it, even if the gate is controlled."""
    qubits = operation.qubits
    if not {qubit for part in parts for qubit in part.qubits} <= set(qubits):
        return False
    if len(qubits) > _MAX_CHECKED_QUBITS:
        return not isinstance(operation.gate, cirq.ControlledGate) or operation.gate.sub_gate in (cirq.X, cirq.Z)
    random = np.random.default_rng(0)
    values = cirq.ParamResolver({name: random.uniform(0.1, 0.9) for name in sorted(cirq.parameter_names(operation))})
    state, ends = np.exp(2j * np.pi * random.random((2,) * len(qubits))), []
    for operations in [operation], parts:
        try:
            bound = [cirq.resolve_parameters(each, values) for each in operations]
        except (TypeError, ValueError):  # An angle is not real at those values.
            return False
        start = cirq.ApplyUnitaryArgs(state.copy(), np.empty_like(state), range(len(qubits)))
        if (end := cirq.apply_unitaries(bound, qubits, start, None)) is None:
            return False
        ends.append(end)
    return cirq.allclose_up_to_global_phase(ends[0], ends[1], atol=1e-5)
