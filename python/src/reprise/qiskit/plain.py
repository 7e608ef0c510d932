"""Writes a circuit of standard gates ten times as fast as Qiskit's exporter, and to the same text.

A script's record has the text's hash. So the exporter still writes all but the instructions, once for like circuits.
"""

import math
import re
from bisect import bisect_left
from functools import cache, lru_cache
from itertools import chain
from typing import NamedTuple

from qiskit import ClassicalRegister, QuantumCircuit, QuantumRegister
from qiskit.circuit import Barrier, Measure, Parameter, ParameterExpression, Reset
from qiskit.circuit.library import get_standard_gate_name_mapping
from qiskit.circuit.tools import pi_check

from .._script import edition
from .names import SLOT, anonymous_text

# The gates of stdgates.inc. The exporter defines any other where it first comes.
_STDGATES = "p x y z h s sdg t tdg sx rx ry rz cx cy cz cp crx cry crz ch swap ccx cswap cu id u1 u2 u3"
_INCLUDED = frozenset(_STDGATES.split())
_OTHERS = {"measure": Measure, "reset": Reset, "barrier": Barrier}
_FRAMES_KEPT = 256

# The exporter writes an angle near one of these as a fraction, and others in this range as they are.
_FRACTIONS = sorted(
    {n / d * unit for n in range(1, 17) for d in range(1, 17) for unit in (math.pi, 1 / math.pi)}
    | {math.pi / d for d in range(1, 100)}
)
_NEAR, _LEAST, _MOST = 1e-7, 1e-3, 50.0


_BLOCK = re.compile(r"^gate (\w+).*?^\}\n", re.MULTILINE | re.DOTALL)
_STANDARD = get_standard_gate_name_mapping()


class _Frame(NamedTuple):
    """What comes before the definitions of gates and after them, and the names of the bits."""

    head: str
    declarations: str
    qubits: list[str]
    clbits: list[str]


class _Definition(NamedTuple):
    """What a gate is called, and the blocks that define it and its parts, by their names."""

    name: str
    blocks: dict[str, str]


_frames: dict[object, _Frame] = {}


def plain_text(circuit: QuantumCircuit) -> str | None:
    """Returns None if it has more than standard gates of numbers or slots, measurements, resets and barriers."""
    if not _has_plain_bits(circuit) or circuit.num_vars or circuit.num_stretches:
        return None
    slots = [each.name for each in circuit.parameters]
    if not all(name.startswith(SLOT) for name in slots):
        return None
    instructions = list(circuit._data)
    gates: dict[str, str] = {}
    blocks: dict[str, str] = {}
    for each in instructions:
        if not each.is_standard_gate():
            if not isinstance(each.operation, _OTHERS.get(each.name, ())) or not each.qubits:
                return None
        elif (name := each.name) not in _INCLUDED and name not in gates:
            if edition.is_before(1) or not (definition := _definition_of(name)):
                return None
            gates[name] = definition.name
            blocks |= definition.blocks
    frame = _frame_of(circuit)
    qubit = dict(zip(circuit.qubits, frame.qubits, strict=True)).__getitem__
    clbits = dict(zip(circuit.clbits, frame.clbits, strict=True))
    lines = [frame.head, *(f"input float[64] {name};\n" for name in slots), *blocks.values(), frame.declarations]
    for each in instructions:
        name, operands = each.name, ", ".join(map(qubit, each.qubits))
        if params := each.params:
            lines.append(f"{gates.get(name, name)}({', '.join(map(_angle, params))}) {operands};\n")
        elif name == "measure":
            lines.append(f"{clbits[each.clbits[0]]} = measure {operands};\n")
        else:
            lines.append(f"{gates.get(name, name)} {operands};\n")
    return "".join(lines)


def _has_plain_bits(circuit: QuantumCircuit) -> bool:
    """Whether the sizes of its registers say where each bit is."""

    def fill(registers: list[QuantumRegister | ClassicalRegister], bits: list[object]) -> bool:
        return list(chain.from_iterable(registers)) == bits

    return circuit.num_qubits > 0 and fill(circuit.qregs, circuit.qubits) and fill(circuit.cregs, circuit.clbits)


def _frame_of(circuit: QuantumCircuit) -> _Frame:
    key = (*map(len, circuit.qregs), circuit.layout is None, None, *map(len, circuit.cregs))
    if frame := _frames.get(key):
        return frame
    sample = circuit.copy_empty_like()
    sample.global_phase = 0
    sample.barrier()
    for bit in sample.clbits:
        sample.measure(0, bit)
    lines = anonymous_text(sample).splitlines(keepends=True)
    barrier = len(lines) - len(sample.data)
    qubits = lines[barrier].removeprefix("barrier ").removesuffix(";\n").split(", ")
    clbits = [line.partition(" = ")[0] for line in lines[barrier + 1 :]]
    if len(_frames) >= _FRAMES_KEPT:
        _frames.clear()
    return _frames.setdefault(key, _Frame("".join(lines[:2]), "".join(lines[2:barrier]), qubits, clbits))


@cache
def _definition_of(name: str) -> _Definition | None:
    """Returns None for a gate on no qubit, or with a part that is not standard, which the exporter would number."""
    if (gate := _STANDARD.get(name)) is None or not gate.num_qubits:
        return None
    before = QuantumCircuit.instances
    sample = QuantumCircuit(gate.num_qubits)
    sample.append(gate.base_class(*[1.0] * len(gate.params)), sample.qubits)
    text = anonymous_text(sample)
    QuantumCircuit.instances = before  # Later circuits are named by that, so it must not depend on this cache.
    blocks = {found[1]: found[0] for found in _BLOCK.finditer(text)}
    called = text.splitlines()[-1].replace("(", " ").split()[0]
    return _Definition(called, blocks) if blocks.keys() <= _STANDARD.keys() else None


def _angle(value: float | ParameterExpression) -> str:
    if type(value) is not float:
        return value.name if isinstance(value, Parameter) else str(pi_check(value, output="qasm"))
    if _LEAST < (size := abs(value)) < _MOST and _FRACTIONS[bisect_left(_FRACTIONS, size - _NEAR)] > size + _NEAR:
        return repr(value)
    return _special_angle(value)


@lru_cache(maxsize=4096)
def _special_angle(value: float) -> str:
    return str(pi_check(value, output="qasm"))
