"""Puts random Paulis around gates and before measurements. Each is a turn by 0 or π, so all twirls are one sweep."""

import math
from collections.abc import Iterator, Sequence
from functools import cache
from itertools import islice

import numpy as np
from qiskit import QuantumCircuit
from qiskit.circuit import CircuitInstruction, Qubit
from qiskit.circuit.library import UGate
from qiskit.quantum_info import Operator, Pauli, SparsePauliOp, pauli_basis

from .errors import CannotRun
from .folding import is_entangling, written_out
from .layers import IDLE, keeps_frame
from .options import TwirlingOptions
from .target import GATES
from .template import Floats, Slots

# Gates share their random inputs beyond this many, so that a row's size does not grow with the circuit.
_GATE_INPUTS = 128

_Turns = tuple[tuple[bool, bool], ...]
"""A Pauli but for its phase: for each qubit, whether it has a half turn about Y, and one about Z."""

_ANY_PAULI: list[_Turns] = [((True, False),), ((False, True),)]

# As at IBM.
USUAL_TWIRLS, LEAST_TWIRL_SHOTS = 32, 64


def divided(n: int, shots: int, options: TwirlingOptions, least: float = LEAST_TWIRL_SHOTS) -> tuple[int, int]:
    """Returns the number of twirls for the shots of pub ``n``, and the shots of each."""
    twirls, each = (0 if it == "auto" else it for it in (options.num_randomizations, options.shots_per_randomization))
    each = each or math.ceil(shots / twirls if twirls else max(least, shots / USUAL_TWIRLS))
    twirls = twirls or math.ceil(shots / each)
    if twirls * each < shots:
        raise CannotRun(f"pub {n} needs {shots} shots, but twirling allows {twirls} times {each}; leave one 'auto'")
    return twirls, each


def stated_shots(options: TwirlingOptions) -> int:
    """Is 0 unless the options give both the number of twirls and the shots of each."""
    return math.prod(0 if it == "auto" else it for it in (options.num_randomizations, options.shots_per_randomization))


class Twirl:
    """So many ``rows`` of random Paulis for one circuit, which flip so many of its measurements."""

    def __init__(self, rows: int, flipped: int, gates: bool, random: np.random.Generator) -> None:
        self.rows, self._gates, self._random = rows, gates, random
        self.columns: dict[str, Floats] = {}
        self._flips = [self._input(n) for n in range(flipped)]

    def _input(self, number: int) -> str:
        name = f"e0{number}"  # No input of a template has a leading zero.
        if name not in self.columns:
            self.columns[name] = self._random.choice(np.array([0, np.pi]), self.rows)
        return name

    def flips(self) -> list[str]:
        """For each measurement, a digit for each row, which says whether its bit is inverted there."""
        return ["".join("1" if angle else "0" for angle in self.columns[name]) for name in self._flips]

    def flip(self, circuit: QuantumCircuit, measurement: int, qubit: int | Qubit, slots: Slots) -> None:
        if self._flips:
            circuit.rx(slots.of(self._flips[measurement]), qubit)

    def around_gates(self, circuit: QuantumCircuit, slots: Slots) -> QuantumCircuit:
        """Returns a copy, which does the same as the circuit in every row."""
        if not self._gates:
            return circuit.copy()
        twirled, inputs = circuit.copy_empty_like(), self._gate_inputs()
        owed: dict[Qubit, list[str]] = {}
        """The inputs of the Pauli that each qubit got before it idled through a layer."""

        def turn(qubit: Qubit, names: list[str]) -> None:
            _add_product(twirled, [qubit], _ANY_PAULI * (len(names) // 2), names, slots)

        for each in written_out(circuit.data):
            if each.name == "barrier" and each.label == IDLE:
                for qubit in each.qubits:
                    turn(qubit, owed.pop(qubit, []) + (names := list(islice(inputs, 2))))
                    owed[qubit] = names
                continue
            for qubit in each.qubits if owed and not keeps_frame(each) else ():
                turn(qubit, owed.pop(qubit, []))
            before, after = _generators(each.name) if is_entangling(each) else ((), ())
            names = list(islice(inputs, len(before)))
            _add_product(twirled, each.qubits, before, names, slots)
            twirled._append(each)
            _add_product(twirled, each.qubits, after, names, slots)
        for qubit, names in owed.items():
            turn(qubit, names)
        return twirled

    def around_measurements(self, circuit: QuantumCircuit, bits: list[int], slots: Slots) -> QuantumCircuit:
        """Inverts what is read into those bits. A qubit that is used again is turned back."""
        if not self._flips:
            return circuit
        number_of = {circuit.clbits[bit]: n for n, bit in enumerate(bits)}
        used = (each for each in enumerate(circuit.data) if each[1].name not in ("barrier", "delay"))
        last = {qubit: n for n, each in used for qubit in each.qubits}
        twirled = circuit.copy_empty_like()
        for n, each in enumerate(circuit.data):
            number = number_of.get(each.clbits[0]) if each.name == "measure" else None
            if number is not None:
                self.flip(twirled, number, each.qubits[0], slots)
            twirled._append(each)
            if number is not None and last[each.qubits[0]] > n:
                self.flip(twirled, number, each.qubits[0], slots)
        return twirled

    def _gate_inputs(self) -> Iterator[str]:
        numbers = list(range(len(self._flips), len(self._flips) + _GATE_INPUTS))
        while True:
            yield from map(self._input, numbers)
            self._random.shuffle(numbers)


def _add_product(
    circuit: QuantumCircuit, qubits: Sequence[Qubit], paulis: Sequence[_Turns], inputs: list[str], slots: Slots
) -> None:
    """Adds the product of the Paulis whose inputs are π."""
    for n, qubit in enumerate(qubits):
        y, z = (" + ".join(name for name, its in zip(inputs, paulis, strict=True) if its[n][axis]) for axis in (0, 1))
        if y or z:
            circuit._append(CircuitInstruction(UGate(slots.of(y) if y else 0, 0, slots.of(z) if z else 0), [qubit]))


@cache
def _generators(name: str) -> tuple[Sequence[_Turns], Sequence[_Turns]]:
    """Returns generators of the Paulis that a standard gate turns into Paulis at any angles, and what each becomes."""
    gate = GATES[name]
    matrix = Operator(gate.base_class(*np.sqrt([2, 3, 5, 7])[: len(gate.params)])).data
    before, after, spanned = [], [], {0}
    for pauli in pauli_basis(gate.num_qubits, weight=True):
        bits = sum(int(bit) << n for n, bit in enumerate([*pauli.x, *pauli.z]))
        if bits in spanned:
            continue
        image = SparsePauliOp.from_operator(matrix @ pauli.to_matrix() @ matrix.conj().T)
        if len(image) == 1:
            spanned |= {bits ^ each for each in spanned}
            before.append(_turns(pauli))
            after.append(_turns(image.paulis[0]))
    return before, after


def _turns(pauli: Pauli) -> _Turns:
    return tuple(zip(pauli.x.tolist(), (pauli.x ^ pauli.z).tolist(), strict=True))
