"""Takes shots of a noisy circuit. Each shot has errors of its own, and no state is cut down to make it fit."""

import os
from collections import Counter, defaultdict
from collections.abc import Callable, Iterable, Iterator, Sequence
from functools import cached_property, lru_cache
from typing import Any

import numpy as np
import rustworkx
from numpy.typing import NDArray
from qiskit import QuantumCircuit
from qiskit.circuit import CircuitInstruction, Clbit, Instruction, Measure, Reset
from qiskit.circuit.library import IGate, UnitaryGate, ZGate
from qiskit.quantum_info import Kraus, pauli_basis
from qiskit_aer import AerSimulator
from qiskit_aer.noise import PauliError, QuantumError
from scipy.sparse import coo_array
from scipy.sparse.csgraph import reverse_cuthill_mckee

from ..errors import CannotRun
from .density import chances
from .noise import Noise, Step

Bits = NDArray[np.uint8]
"""A line for each shot, and a column for each classical bit."""

_WIDEST_MATRIX, _WIDEST_QUICK_VECTOR, _WIDEST_VECTOR = 10, 14, 24
# A matrix product state with wider bonds takes many seconds for each shot.
_WIDEST_BOND = 32
# So few gates across any cut cannot make a shot slow.
_FEW_CROSSINGS = 3
_VECTOR = {"method": "statevector", "max_memory_mb": 2048}
# Aer would refuse by the memory that the gates could need at worst. A trial shows what they do need.
# Above this limit, Aer silently gives wrong shots.
_CHAIN = {"method": "matrix_product_state", "matrix_product_state_truncation_threshold": 1e-8, "max_memory_mb": 1 << 30}
# The cluster's nodes may be on this machine too.
_THREADS = max((len(os.sched_getaffinity(0)) if hasattr(os, "sched_getaffinity") else os.cpu_count() or 1) * 3 // 4, 1)
# The seconds of a step: by itself, and for each entry of a state vector or a density matrix.
_STEP_S, _VECTOR_ENTRY_S, _MATRIX_ENTRY_S = 2e-5, 1e-8, 2e-8


def sample(
    noise: Noise,
    circuit: QuantumCircuit,
    shots: int,
    random: np.random.Generator,
    check: Callable[[float], None] = lambda seconds: None,
) -> Bits:
    """``check`` is told about how long a shot takes, before any is taken."""
    groups = [_Group(circuit, each, shots, random) for each in _apart(noise.steps(circuit))]
    check(sum(each.shot_seconds for each in groups))
    bits = np.zeros((shots, circuit.num_clbits), np.uint8)
    for each in groups:
        each.sample(bits)
    return bits


def _apart(steps: list[Step]) -> Iterable[list[Step]]:
    """Sorts steps into groups that have nothing to do with each other."""
    written = [bit for each in steps for bit in each.bits]
    if len(set(written)) < len(written) or any(each.kind == "flow" for each in steps):
        return [steps] if any(each.kind == "measure" for each in _within(steps)) else []
    coupled: rustworkx.PyGraph[None, None] = rustworkx.PyGraph()
    coupled.extend_from_edge_list(list({(each.qubits[0], each.qubits[-1]) for each in steps}))
    group_of = {qubit: n for n, group in enumerate(rustworkx.connected_components(coupled)) for qubit in group}
    groups = defaultdict(list)
    for each in steps:
        groups[group_of[each.qubits[0]]].append(each)
    return groups.values()


def _in_a_chain(steps: Sequence[Step]) -> list[int]:
    """Their qubits, with neighbours near each other."""
    qubits = sorted({qubit for each in steps if each.kind != "flow" for qubit in each.qubits})
    if len(qubits) <= _WIDEST_QUICK_VECTOR:
        return qubits
    pairs = np.searchsorted(qubits, [(each.qubits[0], each.qubits[-1]) for each in steps if each.kind != "flow"])
    coupled = coo_array((np.ones(len(pairs)), pairs.T), (len(qubits), len(qubits)))
    return [qubits[n] for n in reverse_cuthill_mckee(coupled.tocsr())]


def _within(steps: Sequence[Step]) -> Iterator[Step]:
    for each in steps:
        yield each
        for block in each.value[1] if each.kind == "flow" else ():
            yield from _within(block)


def _measures_last(steps: Sequence[Step]) -> bool:
    """Whether each qubit's last step, and no other, is a measurement into a bit of its own."""
    last = {qubit: each for each in steps for qubit in each.qubits}
    measures = [each for each in steps if each.kind in ("measure", "flow")]
    are_last = all(each.kind == "measure" and last[each.qubits[0]] is each for each in measures)
    return are_last and 0 < len(measures) == len({each.bits for each in measures})


class _Described:
    """Aer would check and describe an error again at each use, which takes longer than to simulate it."""

    _description: dict[str, Any] | None = None

    def ideal(self) -> bool:
        return False

    def to_dict(self) -> dict[str, Any]:
        self._description = self._description or super().to_dict()  # type: ignore[misc]
        return dict(self._description)


class _Paulis(_Described, PauliError):
    pass


class _Mixture(_Described, QuantumError):
    pass


@lru_cache(4096)
def _depolarising(qubits: int, chance: float, looped: bool) -> Instruction:
    each = min(chance, 1) / 4**qubits
    return _drawn(_Paulis(pauli_basis(qubits), [1 - each * (4**qubits - 1), *[each] * (4**qubits - 1)]), looped)


@lru_cache(4096)
def _decay(fall: float, flip: float, looped: bool) -> Instruction:
    flip = min(flip, 1 - fall)
    return _drawn(_Mixture([(IGate(), 1 - fall - flip), (ZGate(), flip), (Reset(), fall)]), looped)


def _drawn(error: _Paulis | _Mixture, looped: bool) -> Instruction:
    """Aer draws an error once for a shot, so it would recur in every round of a while loop. A channel acts anew."""
    return (Kraus(error.to_quantumchannel()) if looped else error).to_instruction()


def _rounded(chance: float) -> float:
    """Aer's errors are slow to make, so like ones are shared."""
    return float(f"{chance:.3g}")


class _Group:
    """Qubits that are simulated together, in the way that is quickest for them."""

    def __init__(self, whole: QuantumCircuit, steps: list[Step], shots: int, random: np.random.Generator) -> None:
        self._whole, self._shots, self._random = whole, shots, random
        self._last = [each for each in steps if each.kind == "measure"] if _measures_last(steps) else []
        """The measurements whose errors can be drawn afterwards."""
        self._steps = [each for each in steps if not (self._last and each.bits)]
        every = list(_within(steps))
        self._place = {qubit: n for n, qubit in enumerate(_in_a_chain(every))}
        self._method, self.shot_seconds = self._chosen(every)

    @cached_property
    def _circuit(self) -> QuantumCircuit:
        circuit = QuantumCircuit(len(self._place))
        circuit.add_bits(self._whole.clbits)
        circuit.add_register(*self._whole.cregs)
        self._add(circuit, self._steps + self._last)
        if any(each.kind == "flow" for each in self._steps):
            # Aer drops what follows the last measurement, and then cannot jump to the end of a block.
            circuit.add_bits([spare := Clbit()])
            circuit.measure(0, spare)
        return circuit

    def _add(self, circuit: QuantumCircuit, steps: Sequence[Step], looped: bool = False) -> None:
        for each in steps:
            if each.kind == "flow":
                circuit.append(self._flow(circuit, looped, *each.value), circuit.qubits, circuit.clbits)
                continue
            qubits = [circuit.qubits[self._place[n]] for n in each.qubits]
            for operation in self._operations(each, looped):
                circuit._append(CircuitInstruction(operation, qubits))
            if each.kind == "measure":
                circuit._append(CircuitInstruction(Measure(), qubits, [circuit.clbits[each.bits[0]]]))

    def _operations(self, step: Step, looped: bool) -> Iterator[Instruction]:
        if step.kind == "gate":
            yield UnitaryGate(step.value[0], check_input=False)
            if step.value[1]:
                yield _depolarising(len(step.qubits), _rounded(step.value[1]), looped)
        elif step.kind == "decay":
            yield _decay(*map(_rounded, step.value), looped)
        elif step.kind == "reset":
            yield Reset()
        elif not self._last:  # Aer crashes on a readout error before a condition, so the qubit itself flips.
            up, down = step.value
            yield from (_depolarising(1, _rounded(2 * up), looped), _decay(_rounded(down - up), 0, looped))

    def _flow(self, outer: QuantumCircuit, looped: bool, operation: Any, blocks: list[list[Step]]) -> Instruction:
        """The same operation, over all of the group's qubits and bits."""
        if not blocks:
            return type(operation)(outer.num_qubits, outer.num_clbits)
        bodies = [outer.copy_empty_like() for _ in blocks]
        for body, steps in zip(bodies, blocks, strict=True):
            self._add(body, steps, looped or operation.name == "while_loop")
        return operation.replace_blocks(bodies)

    def _chosen(self, steps: list[Step]) -> tuple[dict[str, Any], float]:
        """Aer's options, which are none for a density matrix, and about how long a shot takes."""
        width, threads = len(self._place), _THREADS
        by_vector = len(steps) * (_STEP_S + _VECTOR_ENTRY_S * 2 ** min(width, 64)) / threads
        by_matrix = len(steps) * _MATRIX_ENTRY_S * 4**width / self._shots
        if self._last and width <= _WIDEST_MATRIX and by_matrix < by_vector:
            return {}, by_matrix
        if width <= _WIDEST_QUICK_VECTOR:
            return _VECTOR, by_vector
        spans = (sorted(self._place[n] for n in each.qubits) for each in steps if each.kind == "gate")
        crossings = Counter(cut for span in spans for cut in range(span[0], span[-1]))
        if max(crossings.values(), default=0) <= _FEW_CROSSINGS:
            return _CHAIN, (len(steps) + crossings.total()) * 2 * _STEP_S / threads
        if (by_chain := self._tried() / threads) < by_vector and by_chain < np.inf:
            return _CHAIN, by_chain
        if width > _WIDEST_VECTOR:
            problem = f"the circuit entangles {width} qubits too much to be simulated"
            raise CannotRun(f"{problem}; use up to {_WIDEST_VECTOR}, fewer layers, or measure fewer qubits")
        return _VECTOR, by_vector

    def _tried(self) -> float:
        """Returns the seconds of one shot as a matrix product state, or infinity if that is too large on the way."""
        watched, data = self._circuit.copy_empty_like(), self._circuit.data
        for n, each in enumerate(data):
            watched._append(each)
            if n % (len(data) // 32 + 1) == 0 or n == len(data) - len(self._last) - 1:
                watched.save_matrix_product_state(f"state {n}")
        try:
            result = self._run(watched, 1, **_CHAIN, matrix_product_state_max_bond_dimension=_WIDEST_BOND + 1)
        except CannotRun as error:
            if "Insufficient memory" in error.message:
                return np.inf
            raise
        states = [value for name, value in result.data(0).items() if name.startswith("state ")]
        is_small = all(len(bond) <= _WIDEST_BOND for _, bonds in states for bond in bonds)
        return float(result.results[0].time_taken) if is_small else np.inf

    def _run(self, circuit: QuantumCircuit, shots: int, **method: Any) -> Any:
        seed = int(self._random.integers(1 << 31))
        simulator = AerSimulator(**method, max_parallel_threads=_THREADS, fusion_enable=False)
        result = simulator.run(circuit, shots=shots, seed_simulator=seed).result()
        if not result.success:
            raise CannotRun(f"Aer could not simulate the circuit: {result.status}")
        return result

    def sample(self, bits: Bits) -> None:
        """Fills in the group's own bits."""
        if self._method:
            true = self._by_aer()
            if not self._last:
                bits |= true
            columns = [true[:, each.bits[0]] for each in self._last]
        else:
            bounds = np.cumsum(chances(self._steps, self._place))
            states = np.searchsorted(bounds[:-1], self._random.random(self._shots) * bounds[-1], "right")
            columns = [states >> self._place[each.qubits[0]] & 1 for each in self._last]
        for each, column in zip(self._last, columns, strict=True):
            bits[:, each.bits[0]] = column ^ (self._random.random(self._shots) < np.take(each.value, column))

    def _by_aer(self) -> Bits:
        counts = self._run(self._circuit, self._shots, **self._method).data(0).get("counts") or {"0x0": self._shots}
        width = self._whole.num_clbits
        packed = b"".join(int(each, 16).to_bytes(width // 8 + 1, "little") for each in counts)
        kinds = np.unpackbits(np.frombuffer(packed, np.uint8).reshape(len(counts), -1), axis=1, bitorder="little")
        return kinds[self._random.permutation(np.repeat(range(len(counts)), list(counts.values()))), :width]
