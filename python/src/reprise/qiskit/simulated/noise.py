"""Turns a circuit into the steps that a noisy processor takes.

Each instruction runs as late as it can. A gate depolarises, and a readout errs, as the calibration says.
An idle qubit decays by its T1 and T2, and turns about Z by its detuning, which is what decoupling undoes.
Aer's time goes by the number of steps, so a qubit's gates and small errors are gathered until it next meets another.
"""

import cmath
import math
from collections import defaultdict
from collections.abc import Iterator, Sequence
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray
from qiskit import QuantumCircuit
from qiskit.circuit import Barrier, CircuitInstruction

from ...target import DeviceTarget
from ..errors import CannotRun

Matrix = NDArray[np.complex128]

# A shorter wait decays so little that it is counted with the gates' errors, which have no direction.
_LONG_WAIT_S = 4e-7
_FEEDBACK_S = 6e-7
_SECONDS = {"s": 1, "ms": 1e-3, "us": 1e-6, "ns": 1e-9, "ps": 1e-12}
_IDENTITY = np.eye(2, dtype=complex)
_WAIT = CircuitInstruction(Barrier(1))


class Step(NamedTuple):
    """Its ``kind`` says what its ``value`` is:

    - "gate": a matrix, and the chance that its qubits then depolarise.
    - "decay": the chances that the qubit falls to 0, and that its phase flips.
    - "measure": the chances of reading 1 for 0, and 0 for 1.
    - "reset": None.
    - "flow": a control flow operation, and the steps of each of its blocks.
    """

    kind: str
    qubits: tuple[int, ...]
    value: Any
    bits: tuple[int, ...] = ()


class _Timed(NamedTuple):
    """An instruction on the processor's qubits and bits, with how long each of those qubits waits after it."""

    instruction: CircuitInstruction
    qubits: tuple[int, ...]
    bits: tuple[int, ...]
    waits: list[float]
    error: float


class Noise:
    """``detunings`` are in hertz."""

    def __init__(self, calibration: DeviceTarget, detunings: Sequence[float]) -> None:
        self._natives = {(each.name, each.qubits): each for each in calibration.instructions}
        self._qubits, self._detunings, self._dt = calibration.qubits, detunings, calibration.dt

    def can_run(self, circuit: QuantumCircuit) -> bool:
        places = {qubit: n for n, qubit in enumerate(circuit.qubits)}
        return circuit.num_qubits <= len(self._qubits) and all(
            self._takes(each, tuple(places[qubit] for qubit in each.qubits)) for each in circuit.data
        )

    def _takes(self, each: CircuitInstruction, qubits: tuple[int, ...]) -> bool:
        is_turn = len(qubits) == 1 and each.is_standard_gate()
        return is_turn or (each.name, qubits) in self._natives or each.name == "barrier"

    def steps(self, circuit: QuantumCircuit) -> list[Step]:
        """Leaves out what no measurement depends on, unless the circuit has control flow."""
        if circuit.num_qubits > len(self._qubits):
            raise CannotRun(f"the circuit has {circuit.num_qubits} qubits, and the device {len(self._qubits)}")
        whole = range(circuit.num_qubits), range(circuit.num_clbits)
        return self._steps(circuit, *whole, prunes=not circuit.has_control_flow_op())

    def _steps(self, block: QuantumCircuit, qubits: Sequence[int], bits: Sequence[int], prunes: bool) -> list[Step]:
        steps: list[Step] = []
        turns: dict[int, Matrix] = {}
        errors: dict[int, float] = defaultdict(float)

        def settle(qubit: int) -> None:
            if qubit in turns:
                steps.append(Step("gate", (qubit,), (turns.pop(qubit), errors.pop(qubit, 0))))

        for each, on, into, waits, error in reversed(list(self._backwards(block, qubits, bits, prunes))):
            if each.is_standard_gate() and len(on) == 1:
                turns[on[0]] = each.matrix @ turns.get(on[0], _IDENTITY)
                errors[on[0]] += 2 * error
            elif each.is_standard_gate():
                first, second = (turns.pop(qubit, _IDENTITY) for qubit in on)
                both = (second[:, None, :, None] * first[None, :, None, :]).reshape(4, 4)
                gathered = sum(errors.pop(qubit, 0) for qubit in on)
                steps.append(Step("gate", on, (each.matrix @ both, 4 / 3 * error + 0.8 * gathered)))
            elif each.name not in ("barrier", "delay"):
                for qubit in on:
                    settle(qubit)
                if each.name == "measure":  # A qubit decays while it is read.
                    steps.append(Step("measure", on, (0.7 * error, 1.3 * error), into))
                elif each.name == "reset":
                    steps.append(Step("reset", on, None))
                else:
                    blocks = [self._steps(inner, on, into, False) for inner in getattr(each.operation, "blocks", ())]
                    steps.append(Step("flow", on, (each.operation, blocks), into))
            for qubit, wait in zip(on, waits, strict=True):
                if wait > self._dt / 2:
                    phase = cmath.exp(2j * math.pi * self._detunings[qubit] * wait)
                    turns[qubit] = np.array([[1], [phase]]) * turns.get(qubit, _IDENTITY)
                    fall, flip = self._decay(qubit, wait)
                    if wait < _LONG_WAIT_S:
                        errors[qubit] += fall + 4 / 3 * flip
                    else:
                        settle(qubit)
                        steps.append(Step("decay", (qubit,), (fall, flip)))
        for qubit in [] if prunes else list(turns):
            settle(qubit)
        return steps

    def _decay(self, qubit: int, seconds: float) -> tuple[float, float]:
        t1, t2 = self._qubits[qubit].t1 or math.inf, self._qubits[qubit].t2 or math.inf
        stays = math.exp(-seconds / t1)
        return 1 - stays, (stays - math.exp(-seconds / t2)) / 2

    def _backwards(
        self, block: QuantumCircuit, qubits: Sequence[int], bits: Sequence[int], prunes: bool
    ) -> Iterator[_Timed]:
        """Yields the last instruction first. A qubit's clock counts back from the end."""
        place = dict(zip([*block.qubits, *block.clbits], [*qubits, *bits], strict=True))
        clocks: dict[int, float] = defaultdict(float)
        waited: dict[int, float] = {}
        """For each qubit whose state still matters, when its next real instruction begins."""
        for each in reversed(block.data):
            on, into = tuple(place[q] for q in each.qubits), tuple(place[bit] for bit in each.clbits)
            seconds, error = self._cost(each, on)
            wires = [*on, *(~bit for bit in into)]
            end = max((clocks[wire] for wire in wires), default=0)
            clocks.update(dict.fromkeys(wires, end + seconds))
            if each.name in ("barrier", "delay"):
                if each.name == "delay" and not prunes:
                    waited.setdefault(on[0], end)
            elif not prunes or into or not waited.keys().isdisjoint(on):
                yield _Timed(each, on, into, [end - waited.get(qubit, end) for qubit in on], error)
                waited.update(dict.fromkeys(on, end + (0 if each.is_control_flow() else seconds)))
        if not prunes:  # Its qubits may not be fresh, so a wait at its start counts.
            for qubit, begins in waited.items():
                yield _Timed(_WAIT, (qubit,), (), [clocks[qubit] - begins], 0)

    def _cost(self, each: CircuitInstruction, qubits: tuple[int, ...]) -> tuple[float, float]:
        """Its seconds and its error."""
        if each.name == "delay":
            return each.params[0] * _SECONDS.get(each.operation.unit, self._dt), 0
        if native := self._natives.get((each.name, qubits)) or self._natives.get((each.name, ())):
            return native.seconds or _FEEDBACK_S * (not native.qubits), native.error or 0
        if not self._takes(each, qubits):
            raise CannotRun(f"the device has no {each.name} on the qubits {list(qubits)}; transpile the circuit for it")
        if each.name == "barrier":
            return 0, 0
        # Turns about Z are free, and with them, one pulse makes a quarter or half turn, and two make any.
        kept, pulse = abs(each.matrix[0, 0]) ** 2, self._natives["x", qubits]
        pulses = 0 if kept > 1 - 1e-9 else 1 if min(kept, abs(kept - 0.5)) < 1e-9 else 2
        return pulses * (pulse.seconds or 0), pulses * (pulse.error or 0)
