"""Converts between Qiskit's Target and a device's description."""

import math
from collections import defaultdict
from collections.abc import Iterator
from dataclasses import replace
from typing import Any

from qiskit.circuit import BreakLoopOp, ContinueLoopOp, Gate, Parameter, get_control_flow_name_mapping
from qiskit.circuit.library import get_standard_gate_name_mapping
from qiskit.transpiler import InstructionDurations, InstructionProperties, QubitProperties, Target

from ..target import DeviceTarget, NativeInstruction, Qubit
from .natives import is_own

GATES = {name: gate for name, gate in get_standard_gate_name_mapping().items() if name != "global_phase"}
_CONTROL_FLOW = get_control_flow_name_mapping() | {"break_loop": BreakLoopOp, "continue_loop": ContinueLoopOp}
_TIMING = ("granularity", "min_length", "pulse_alignment", "acquire_alignment")

UNRESTRICTED = DeviceTarget([NativeInstruction(name) for name in GATES | _CONTROL_FLOW])
"""Every standard gate between any qubits, with no durations."""


class _OnAnyQubits(dict[Any, Any]):
    def get(self, qubits: Any, default: Any = None) -> Any:
        return super().get(None, default)


class _Target(Target):
    """Lets an instruction have one duration on any qubits, which Qiskit's schedulers do not look for.

    Listing every tuple of qubits would give the target a coupling map, and widen every circuit to the whole device.
    """

    def get(self, name: str, default: Any = None) -> Any:
        found = super().get(name, default)
        return _OnAnyQubits(found) if isinstance(found, dict) and None in found else found

    def durations(self) -> InstructionDurations:
        known = [
            (name, None if qubits is None else list(qubits), properties.duration, "s")
            for name, placed in self.items()
            for qubits, properties in placed.items()
            if properties is not None and properties.duration is not None
        ]
        return InstructionDurations(known, dt=self.dt)


def target_of(described: DeviceTarget, qubits: int) -> Target:
    """A gate of the device's own is one without a definition. Other instructions that Qiskit lacks are left out."""
    timing = {name: getattr(described, name) or 1 for name in _TIMING}
    target = _Target(num_qubits=qubits, dt=described.dt or None, **timing)
    if len(described.qubits) >= qubits:
        target.qubit_properties = [QubitProperties(q.t1, q.t2, q.frequency) for q in described.qubits[:qubits]]
    placed: dict[str, dict[tuple[int, ...] | None, Any]] = defaultdict(dict)
    # The transpiler would prefer gates that state no error, so those on any qubits state theirs only if all do.
    all_stated = all(
        each.error is not None for each in described.instructions if isinstance(GATES.get(each.name), Gate)
    )
    for each in described.instructions:
        error = each.error if all_stated or each.qubits or each.name == "measure" else None
        known = each.seconds is not None or error is not None
        placed[each.name][each.qubits or None] = InstructionProperties(each.seconds, error) if known else None
    own = {each.name: each for each in described.instructions if each.width}
    for name, properties in placed.items():
        if name in _CONTROL_FLOW:
            target.add_instruction(_CONTROL_FLOW[name], name=name)
        elif name in GATES:
            target.add_instruction(GATES[name], properties, name=name)
        elif name in own:
            angles = [Parameter(f"p{n}") for n in range(own[name].params)]
            target.add_instruction(Gate(name, own[name].width, angles), properties)
    return target


def common_to(one: DeviceTarget, other: DeviceTarget) -> DeviceTarget | None:
    """Returns None unless two devices differ only in their error rates, and then leaves out those that do."""

    def without_errors(target: DeviceTarget) -> DeviceTarget:
        return replace(target, instructions=tuple(replace(each, error=None) for each in target.instructions))

    if without_errors(one) != without_errors(other):
        return None
    pairs = zip(one.instructions, other.instructions, strict=True)
    return replace(one, instructions=tuple(a if a == b else replace(a, error=None) for a, b in pairs))


def describe(target: Target, shot_seconds: float = 0) -> DeviceTarget:
    """Leaves out gates that a backend has only at fixed angles, and instructions of its own that are not gates."""
    timing = {name: int(getattr(target, name)) for name in _TIMING}
    qubits = tuple(
        Qubit(_finite(each.t1), _finite(each.t2), _finite(each.frequency)) if each else Qubit()
        for each in target.qubit_properties or ()
    )
    return DeviceTarget(tuple(_instructions(target)), shot_seconds, target.dt or 0, **timing, qubits=qubits)


def _instructions(target: Target) -> Iterator[NativeInstruction]:
    for name in sorted(target.operation_names):
        operation = target.operation_from_name(name)
        own = (operation.num_qubits, len(operation.params)) if is_own(name, operation) else ()
        if name in _CONTROL_FLOW or (name in GATES and isinstance(operation, type)):
            yield NativeInstruction(name)
        elif own or (name in GATES and not any(isinstance(angle, int | float) for angle in operation.params)):
            for qubits, properties in target[name].items():
                seconds, error = (properties.duration, properties.error) if properties else (None, None)
                yield NativeInstruction(name, tuple(qubits or ()), _finite(seconds), _finite(error), *own)


def _finite(number: float | None) -> float | None:
    return number if number is not None and math.isfinite(number) else None
