"""Plans the commands of an estimator's run. Their labels hold all that estimates.py needs:

- ``terms`` are masks of bits, each with its weights in the estimates at offsets from a row's place.
- ``places`` has for each row its place times the pub's number of twirls, plus the number of its twirl.
- With twirls or mitigation, ``group`` is the same for commands with the same terms, ``factor`` is the number of a noise
  factor, ``qubits`` are those measured, and ``flips`` are the twirl's. A calibration's ``pub`` is None.
"""

import math
import warnings
from collections import defaultdict
from collections.abc import Callable, Iterator, Mapping
from dataclasses import asdict
from functools import partial
from typing import Any, NamedTuple

import numpy as np
from qiskit import ClassicalRegister, QuantumCircuit
from qiskit.primitives import BindingsArray
from qiskit.primitives.containers.estimator_pub import EstimatorPub
from qiskit.quantum_info import Pauli, PauliList, SparseObservable, SparsePauliOp
from qiskit.transpiler import Target

from .._batching import MAX_SHOTS
from .._script import edition, host
from .._wire import Json
from ..session import Command
from .errors import CannotRun
from .export import in_place
from .folding import folded, is_entangling, written_out
from .grouping import commuting
from .options import EstimatorOptions, Mitigation, switched
from .suppression import suppressed
from .sweeps import Points, check_size, numbers_in
from .template import Slots
from .twirling import LEAST_TWIRL_SHOTS, Twirl, divided, stated_shots

_MAX_PROJECTORS = 10
# It is in each command's label, so a random name would make equal runs differ.
_REGISTER = "reprise_estimate_5f1c9e"
# Fewer are too often alike. They then leave readout lopsided, and their spread does not show it.
_LEAST_TWIRLS = 16


class _Group(NamedTuple):
    """Terms that are measured together, at some points."""

    basis: Pauli
    qubits: list[int]
    terms: list[Any]
    points: list[int]
    places: list[int]


class Planner:
    """Serves one run."""

    def __init__(self, options: EstimatorOptions, target: Callable[[], Target] = Target) -> None:
        self._target = target
        self._options = options = EstimatorOptions.of(options)
        self.mitigation = Mitigation.of(options)
        self.mitigates = self.mitigation != Mitigation()
        self._flips = switched(options.twirling.enable_measure, options.resilience_level >= 1)
        self._gates = switched(options.twirling.enable_gates, options.resilience_level >= 2)
        if self.mitigation.measure_mitigation:
            if not switched(options.twirling.enable_measure, True):
                raise CannotRun("measure_mitigation needs twirling.enable_measure; turn both on, or both off")
            self._flips = True
        self._twirls = self._flips or self._gates
        self._warn_of_idle_options()
        self._is_plain = not (self.mitigates or self._twirls)
        # In a script, drawing a seed shifts the script's later ones, and a plain run uses none.
        self._random = np.random.default_rng(0 if self._is_plain else options.seed_estimator)
        self._as_recorded = host.FORMAT in (1, 2)
        """A script of an earlier release must make the requests that are in its record."""
        self.allows_routing = not (self.mitigates or self._as_recorded)
        self.forget()

    def forget(self) -> None:
        """Begins again, with no pub."""
        self._numbers = self._most_shots = 0
        self.measured: dict[bool, tuple[QuantumCircuit, set[int]]] = {}
        """For circuits on physical qubits, and for the others: the widest, emptied, and all qubits that are read."""

    def _warn_of_idle_options(self) -> None:
        given, usual = self._options.resilience, type(self._options.resilience)()
        counts = {self._options.twirling.num_randomizations, self._options.twirling.shots_per_randomization}
        learning = given.measure_noise_learning != usual.measure_noise_learning
        for name, is_set, switch, is_on in (
            ("zne", given.zne != usual.zne, "zne_mitigation", self.mitigation.zne_mitigation),
            ("measure_noise_learning", learning, "measure_mitigation", self.mitigation.measure_mitigation),
            ("twirling", counts != {"auto"}, "enable_gates or enable_measure", self._twirls),
        ):
            if is_set and not is_on:
                warnings.warn(f"the options of {name} have no effect without {switch}", stacklevel=4)

    def plan(self, n: int, pub: EstimatorPub) -> tuple[Json, list[Command]]:
        if pub.circuit.data and pub.circuit.data[-1].name == "measure" and not edition.is_before(2):
            problem = "a circuit ends with measurements, so its estimates are of the collapsed state"
            warnings.warn(f"{problem}; if that is not meant, use remove_final_measurements()", stacklevel=1)
        precision, twirls, shots = self._shots(n, pub.precision)
        if self._gates and not self._flips and not any(map(is_entangling, written_out(pub.circuit.data))):
            twirls, shots = 1, twirls * shots
        self._most_shots = max(self._most_shots, twirls * shots)
        check_size(max(pub.size, twirls * pub.parameter_values.size))
        plan: Json = {"metadata": {"target_precision": precision, "shots": twirls * shots}}
        circuits, reached = self._amplified(pub.circuit)
        circuits = [suppressed(each, self._options, self._gates, self._target) for each in circuits]
        physical = pub.circuit.layout is not None
        if not self._is_plain:
            plan |= {"twirls": twirls, "mitigation": asdict(self.mitigation), "reached": reached, "physical": physical}
        if self._twirls:
            plan["metadata"]["num_randomizations"] = twirls
            plan["metadata"]["twirling"] = {"enable_gates": self._gates, "enable_measure": self._flips}
        at_factors, commands = [Points(n, each, pub.parameter_values, shots) for each in circuits], []
        for number, group in enumerate(_groups(pub) if pub.size else ()):
            if self.mitigation.measure_mitigation:
                self._note_measured(pub.circuit, group.qubits)
            for factor, points in enumerate(at_factors):
                label = {} if self._is_plain else {"group": number, "factor": factor}
                commands += self._commands(points, group, twirls, terms=group.terms, **label)
        return plan, commands

    def _shots(self, n: int, precision: float | None) -> tuple[float, int, int]:
        """Returns the precision that is aimed at, the number of twirls, and the shots of each."""
        twirling = self._options.twirling
        if precision is None and (shots := self._stated_shots()):
            precision = 1 / math.sqrt(shots)
        else:
            precision = float(self._options.default_precision if precision is None else precision)
            if not 0 < precision < math.inf:
                raise CannotRun(f"pub {n} has a precision of {precision}; a device needs one above 0")
            shots = math.ceil(precision**-2)
        if shots > MAX_SHOTS:
            raise CannotRun(f"shots is {shots} in pub {n}; give a whole number from 1 to {MAX_SHOTS:,}")
        if not self._twirls:
            return precision, 1, shots
        least = min(shots if self._as_recorded else shots / _LEAST_TWIRLS, LEAST_TWIRL_SHOTS)
        return precision, *divided(n, shots, twirling, least)

    def _stated_shots(self) -> int:
        of_twirls, default = stated_shots(self._options.twirling) * self._twirls, self._options.default_shots or 0
        return (default or of_twirls) if edition.is_before(2) else (of_twirls or default)

    def _amplified(self, circuit: QuantumCircuit) -> tuple[list[QuantumCircuit], list[float]]:
        if not self.mitigation.zne_mitigation:
            return [circuit], [1.0]
        amplifier = self._options.resilience.zne.amplifier
        factors, native = self.mitigation.noise_factors, not self._as_recorded
        made = [folded(circuit, factor, amplifier, self._random, native) for factor in factors]
        reached = [factor for _, factor in made]
        if len(set(reached)) < len(reached):
            problem = f"circuit {circuit.name!r} has so few gates to fold that the noise_factors come to {reached}"
            raise CannotRun(f"{problem}; give odd whole numbers")
        return [each for each, _ in made], reached

    def _commands(self, points: Points, group: _Group, twirls: int, /, **label: Any) -> list[Command]:
        twirl = Twirl(twirls, len(group.qubits) * self._flips, self._gates, self._random)
        if not self._is_plain:
            label |= {"qubits": group.qubits, "flips": twirl.flips()}
        measured = partial(_measured, group.basis, group.qubits, twirl)
        basis = twirl if self._twirls else group.basis
        commands = list(points.commands(group.points, group.places, basis, measured, twirl, **label))
        self._numbers += numbers_in(commands)
        check_size(self._numbers)
        # Routing would measure other qubits than are calibrated, and add gates that are not folded.
        return list(map(in_place, commands)) if self.mitigates and not self._as_recorded else commands

    def _note_measured(self, circuit: QuantumCircuit, qubits: list[int]) -> None:
        physical = circuit.layout is not None
        widest, read = self.measured.get(physical, (None, set()))
        if widest is None or widest.num_qubits < circuit.num_qubits:
            widest = circuit.copy_empty_like("readout calibration", vars_mode="drop")
            widest.global_phase = 0
        self.measured[physical] = widest, read.union(qubits)

    def calibrations(self) -> Iterator[Command]:
        """Yields what measures the readout of every qubit that the pubs so far read."""
        learning = self._options.resilience.measure_noise_learning
        twirls, given = learning.num_randomizations, learning.shots_per_randomization
        check_size(twirls)
        shots = max(math.ceil(self._most_shots / twirls), LEAST_TWIRL_SHOTS) if given == "auto" else given
        for physical, (empty, qubits) in self.measured.items():
            group = _Group(Pauli("Z" * empty.num_qubits), sorted(qubits), [], [0], [0])
            yield from self._commands(Points(None, empty, BindingsArray(), shots), group, twirls, physical=physical)


def _groups(pub: EstimatorPub) -> Iterator[_Group]:
    count = pub.parameter_values.size
    numbers = np.broadcast_to(np.arange(count).reshape(pub.parameter_values.shape), pub.shape)
    places = np.argsort(numbers, axis=None, kind="stable").reshape(count, -1)
    offsets = places[0].tolist()  # Broadcasting gives every point the same.
    for observables, alike in _by_observables(pub, places).items():
        uses = defaultdict(list)
        for offset, observable in zip(offsets, observables, strict=True):
            for pauli, weight in _pauli_terms(dict(observable)).items():
                uses[pauli].append([offset, weight])
        for labels in commuting(sorted(uses)):
            group = PauliList(labels)
            basis = Pauli((group.z.any(axis=0), group.x.any(axis=0)))
            qubits = np.flatnonzero(basis.x | basis.z).tolist() or [0]
            rows = np.packbits((group.x | group.z)[:, qubits], axis=1, bitorder="little")
            labelled = zip((int.from_bytes(row, "little") for row in rows), labels, strict=True)
            terms = [[hex(mask << pub.circuit.num_clbits), uses[pauli]] for mask, pauli in labelled]
            yield _Group(basis, qubits, terms, alike, places[alike, 0].tolist())


def _measured(basis: Pauli, qubits: list[int], twirl: Twirl, bare: QuantumCircuit, slots: Slots) -> QuantumCircuit:
    circuit, register = twirl.around_gates(bare, slots), ClassicalRegister(len(qubits), _REGISTER)
    circuit.add_register(register)
    for n, qubit in enumerate(qubits):
        if basis.x[qubit] and basis.z[qubit]:
            circuit.sdg(qubit)
        if basis.x[qubit]:
            circuit.h(qubit)
        twirl.flip(circuit, n, qubit, slots)
        circuit.measure(qubit, register[n])
    return circuit


def _by_observables(pub: EstimatorPub, places: Any) -> dict[tuple[Any, ...], list[int]]:
    """Groups the points that have equal observables at their places, and so can share a sweep."""
    kinds: dict[tuple[Any, ...], int] = {}
    given = np.asarray(pub.observables)
    kind_of = np.reshape([kinds.setdefault(tuple(each.items()), len(kinds)) for each in given.flat], given.shape)
    groups = defaultdict(list)
    for point, its_kinds in enumerate(np.broadcast_to(kind_of, pub.shape).ravel()[places].tolist()):
        groups[tuple(its_kinds)].append(point)
    observables = list(kinds)
    return {tuple(observables[kind] for kind in key): points for key, points in groups.items()}


def _pauli_terms(observable: Mapping[str, float]) -> dict[str, float]:
    """Writes each projector as a sum of two Paulis. Qiskit would read a leading +, - or 1 as a phase."""
    terms: dict[str, float] = defaultdict(float)
    for label, weight in observable.items():
        if not label.strip("IXYZ"):
            terms[label] += float(weight)
            continue
        if sum(letter not in "IXYZ" for letter in label) > _MAX_PROJECTORS:
            raise CannotRun(f"a term of an observable may have up to {_MAX_PROJECTORS} projectors; use the Sampler")
        for pauli, share in SparsePauliOp.from_sparse_observable(SparseObservable(label)).to_list():
            terms[pauli] += float(weight * share.real)
    return terms
