"""Writes a Cirq circuit as OpenQASM 3. Cirq's own exporter takes no symbols, and gives a repeated key one register."""

from collections.abc import Iterator, Mapping
from itertools import product
from typing import Any, NamedTuple

import cirq

from .._inputs import TEMPLATE_MARK
from .gates import NeedsNumbers, Translator

_MAX_CONDITION_BITS = 8


class Measurement(NamedTuple):
    """Has a register of its own, with its first qubit leftmost. The client inverts the bits that are ``inverted``."""

    key: str
    inverted: list[int]


class Export:
    """Each of the ``angles`` that hold symbols is an input. ``physical`` gives the device's number for each qubit."""

    def __init__(self, circuit: cirq.AbstractCircuit, physical: Mapping[cirq.Qid, int] | None) -> None:
        qubits = sorted(circuit.all_qubits())
        for qubit in qubits:
            if qubit.dimension != 2:
                raise ValueError(f"{qubit} has {qubit.dimension} levels, and a device has only qubits")
            if physical is not None and qubit not in physical:
                raise ValueError(f"{qubit} is not among the sampler's qubits")
        self._names = {q: f"q[{n}]" if physical is None else f"${physical[q]}" for n, q in enumerate(qubits)}
        self._declared = [f"qubit[{len(qubits)}] q;"] if physical is None else []
        self._translator = Translator()
        self.angles: dict[Any, str] = {}
        self.measurements: list[Measurement] = []
        self._registers: dict[str, list[int]] = {}
        self._body = [line for operation in circuit.all_operations() for line in self._lines(operation)]
        if not self.measurements:
            raise ValueError("the circuit has no measurements to sample")

    def text(self, inputs: Mapping[str, object]) -> str:
        lines = ["OPENQASM 3.0;", 'include "stdgates.inc";', *(f"input float[64] {name};" for name in inputs)]
        lines += [f"bit[{len(each.inverted)}] c{n};" for n, each in enumerate(self.measurements)]
        return "\n".join([*lines, *self._declared, *self._body, TEMPLATE_MARK if inputs else ""])

    def _lines(self, operation: cirq.Operation) -> Iterator[str]:
        operation = operation.untagged
        gate, qubits = operation.gate, [self._names[each] for each in operation.qubits]
        if isinstance(operation, cirq.ClassicallyControlledOperation):
            tests = " && ".join(sorted(map(self._test, operation.classical_controls)))
            yield from (f"if ({tests}) {{", *self._lines(operation.without_classical_controls()), "}")
        elif isinstance(gate, cirq.MeasurementGate):
            register = self._register(gate)
            yield from (f"{register}[{len(qubits) - 1 - n}] = measure {qubit};" for n, qubit in enumerate(qubits))
        elif isinstance(gate, cirq.ResetChannel):
            yield f"reset {qubits[0]};"
        elif isinstance(gate, cirq.WaitGate):
            if cirq.is_parameterized(gate):
                raise NeedsNumbers(f"the length of {operation} has no value")
            yield f"delay[{float(gate.duration.total_nanos())!r}ns] {', '.join(qubits)};"
        elif isinstance(operation, cirq.CircuitOperation) or cirq.is_measurement(operation):
            yield from (line for part in _parts(operation) for line in self._lines(part))
        else:
            for name, angles, its in self._translator.steps(operation):
                listed = f"({', '.join(map(self._angle, angles))})" if angles else ""
                yield f"{name}{listed} {', '.join(self._names[each] for each in its)};"

    def _angle(self, angle: Any) -> str:
        if getattr(angle, "free_symbols", None):
            return self.angles.setdefault(angle, f"e{len(self.angles)}")
        return repr(float(angle))

    def _register(self, gate: cirq.MeasurementGate) -> str:
        if gate.confusion_map:
            raise ValueError(f"measurement {gate.key!r} has a confusion map; a device has readout errors of its own")
        earlier = self._registers.setdefault(gate.key, [])
        if earlier and len(self.measurements[earlier[0]].inverted) != gate.num_qubits():
            raise ValueError(f"the measurements with the key {gate.key!r} have different numbers of qubits")
        earlier.append(len(self.measurements))
        self.measurements.append(Measurement(gate.key, [int(bool(each)) for each in gate.full_invert_mask()]))
        return f"c{earlier[-1]}"

    def _test(self, condition: cirq.Condition) -> str:
        """Any condition but a plain key is written as the list of the values that meet it."""
        keys = sorted(set(condition.keys), key=str)
        try:
            registers = [self._registers[str(key)][getattr(condition, "index", -1)] for key in keys]
        except LookupError:
            raise ValueError(f"the condition {condition} comes before its measurement") from None
        masks = [self.measurements[each].inverted for each in registers]
        if type(condition) is cirq.KeyCondition:
            zero = cirq.big_endian_bits_to_int(masks[0])
            return f"c{registers[0]} == {1 - zero}" if len(masks[0]) == 1 else f"c{registers[0]} != {zero}"
        if sum(map(len, masks)) > _MAX_CONDITION_BITS:
            raise ValueError(f"the condition {condition} reads over {_MAX_CONDITION_BITS} bits; use smaller keys")
        cases = []
        for read in product(*(product((0, 1), repeat=len(mask)) for mask in masks)):
            records = {
                key: [tuple(a ^ b for a, b in zip(bits, mask, strict=True))] * len(self._registers[str(key)])
                for key, bits, mask in zip(keys, read, masks, strict=True)
            }
            qubits = {key: [tuple(cirq.LineQubit.range(len(its[0])))] * len(its) for key, its in records.items()}
            if condition.resolve(cirq.ClassicalDataDictionaryStore(_records=records, _measured_qubits=qubits)):  # type: ignore[arg-type]
                values = zip(registers, map(cirq.big_endian_bits_to_int, read), strict=True)
                cases.append(" && ".join(f"c{register} == {value}" for register, value in values) or "true")
        return f"({' || '.join(cases) or 'false'})"


def _parts(operation: cirq.Operation) -> list[cirq.Operation]:
    if isinstance(operation, cirq.CircuitOperation):
        if operation.repeat_until:
            raise ValueError("repeat_until gives each shot its own number of measurements, which a result cannot hold")
        if cirq.is_parameterized(operation.repetitions):
            raise NeedsNumbers(f"the repetitions {operation.repetitions} have no value")
    parts: list[cirq.Operation] | None = cirq.decompose_once(operation, None)
    if parts is None:
        raise ValueError(f"a device cannot run {operation}; write it as gates and cirq.measure")
    return parts
