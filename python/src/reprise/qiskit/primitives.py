"""Primitives whose jobs outlive their client. The circuits' labels hold all that is needed to read the result."""

import math
from collections import defaultdict
from collections.abc import Iterable, Iterator, Mapping, Sequence
from dataclasses import replace
from itertools import chain, starmap
from typing import Any
from uuid import uuid4

import numpy as np
from qiskit import ClassicalRegister, QuantumCircuit
from qiskit.primitives import (
    BaseEstimatorV2,
    BasePrimitiveJob,
    BaseSamplerV2,
    BitArray,
    DataBin,
    EstimatorPubLike,
    PrimitiveResult,
    PubResult,
    SamplerPubLike,
    SamplerPubResult,
)
from qiskit.primitives.containers.estimator_pub import EstimatorPub
from qiskit.primitives.containers.sampler_pub import SamplerPub
from qiskit.providers import JobError, JobStatus
from qiskit.quantum_info import PauliList, SparseObservable, SparsePauliOp

from .._wire import Json
from ..session import Command
from .backend import RepriseBackend
from .binding import bindable
from .errors import CannotRun
from .export import command_of, metadata_of, plain_metadata
from .job import RepriseJob, checked, provenance

_MAX_PROJECTORS = 10

_Run = tuple[Json, Json]
"""A circuit's label and its data."""
_Planned = tuple[SamplerPub | EstimatorPub, Json, list[Command]]


class PrimitiveJob(BasePrimitiveJob):
    """``circuits`` is the backend's job, which has each circuit that has finished."""

    def __init__(self, circuits: RepriseJob, metadata: Sequence[Json] = ()) -> None:
        super().__init__(circuits.job_id())
        self._circuit_metadata = metadata
        self.circuits = circuits

    def result(self, timeout: float | None = None) -> PrimitiveResult:
        """Waits for every pub. Raises QiskitError if a circuit failed. A timeout cancels nothing."""
        result = self.circuits.result(timeout)
        runs = [(each.header, result.data(n)) for n, each in enumerate(result.results)]
        if "pubs" not in runs[0][0]:
            raise JobError(f"job {self.job_id()} is not a primitive's; use the backend's retrieve_job")
        of_pub, outcomes = defaultdict(list), defaultdict(list)
        for run, outcome in zip(runs, self.circuits.batch.so_far().values(), strict=True):
            of_pub[run[0]["pub"]].append(run)
            outcomes[run[0]["pub"]].append(outcome)
        results = [
            (_sampled if "registers" in plan else _estimated)(plan, of_pub[n])
            for n, plan in enumerate(runs[0][0]["pubs"])
        ]
        for n, each in enumerate(results):
            each.metadata.update(provenance(outcomes[n]))
        for each, metadata in zip(results, self._circuit_metadata, strict=False):
            each.metadata["circuit_metadata"] = metadata
        return PrimitiveResult(results, metadata={"version": 2} | provenance(list(chain(*outcomes.values()))))

    def status(self) -> JobStatus:
        status = self.circuits.status()
        failed = status == JobStatus.DONE and not all(checked(each).ok for each in self.circuits.batch.result())
        return JobStatus.ERROR if failed else status

    def done(self) -> bool:
        return bool(self.status() == JobStatus.DONE)

    def running(self) -> bool:
        return bool(self.status() == JobStatus.RUNNING)

    def cancelled(self) -> bool:
        return bool(self.status() == JobStatus.CANCELLED)

    def in_final_state(self) -> bool:
        return bool(self.circuits.in_final_state())

    def cancel(self) -> None:
        self.circuits.cancel()


class _Primitive:
    def __init__(self, backend: RepriseBackend) -> None:
        self.backend = backend

    def retrieve_job(self, job_id: str) -> PrimitiveJob:
        """Finds a job again by its ``job_id()``, from any process."""
        return PrimitiveJob(self.backend.retrieve_job(job_id))

    def _start(self, pubs: Iterable[_Planned], stream: bool) -> PrimitiveJob:
        """Finishes with each pub before it takes the next, for which a generator may change its arrays."""
        plans, commands, metadata = [], [], []
        for pub, plan, of_pub in pubs:
            plan["shape"] = list(pub.shape)
            plan["metadata"]["circuit_metadata"] = plain_metadata(pub.circuit)
            plans.append(plan)
            commands += of_pub
            metadata.append(metadata_of(pub.circuit))
        if commands:
            commands[0].label["pubs"] = plans
        return PrimitiveJob(self.backend.start(commands, stream), metadata)


def _bound(pub: SamplerPub | EstimatorPub, point: tuple[int, ...]) -> QuantumCircuit:
    return pub.parameter_values.bind(bindable(pub.circuit), point)


def _command(circuit: QuantumCircuit, shots: int, **label: Any) -> Command:
    command = command_of(circuit)
    command.label.pop("metadata", None)  # the pub's plan has it
    return replace(command, shots=shots, label=command.label | label)


class Sampler(_Primitive, BaseSamplerV2):
    """Samples circuits' classical registers."""

    def __init__(self, backend: RepriseBackend, *, default_shots: int = 1024) -> None:
        super().__init__(backend)
        self.default_shots = default_shots

    def run(self, pubs: Iterable[SamplerPubLike], *, shots: int | None = None) -> PrimitiveJob:
        coerced = (SamplerPub.coerce(pub, self.default_shots if shots is None else shots) for pub in pubs)
        return self._start(starmap(_plan_sampling, enumerate(coerced)), stream=True)


def _plan_sampling(n: int, pub: SamplerPub) -> _Planned:
    circuit = pub.circuit
    for register in circuit.cregs:
        try:
            DataBin(**{register.name: None}, shape=())
        except (TypeError, ValueError) as error:
            raise CannotRun(f"a sampler's result cannot hold a register named {register.name!r}; rename it") from error
    registers = [[each.name, [circuit.find_bit(bit).index for bit in each]] for each in circuit.cregs]
    commands = [_command(_bound(pub, point), pub.shots, pub=n) for point in np.ndindex(pub.shape)]
    return pub, {"registers": registers, "metadata": {"shots": pub.shots}}, commands


def _sampled(plan: Json, runs: list[_Run]) -> SamplerPubResult:
    width = 1 + runs[0][0]["memory_slots"] // 8 if runs else 1
    packed = b"".join(int(shot, 16).to_bytes(width, "little") for _, data in runs for shot in data["memory"])
    shape = (*plan["shape"], plan["metadata"]["shots"])
    bits = np.unpackbits(np.frombuffer(packed, np.uint8).reshape(*shape, width), axis=-1, bitorder="little")
    registers = {
        name: BitArray.from_bool_array(bits[..., places] if runs else np.empty((*shape, len(places))), "little")
        for name, places in plan["registers"]
    }
    return SamplerPubResult(DataBin(**registers, shape=shape[:-1]), metadata=dict(plan["metadata"]))


class Estimator(_Primitive, BaseEstimatorV2):
    """Estimates observables, with 1 / precision² shots for each group of terms that can be measured together."""

    def __init__(self, backend: RepriseBackend, *, default_precision: float = 1 / 64) -> None:
        super().__init__(backend)
        self.default_precision = default_precision

    def run(self, pubs: Iterable[EstimatorPubLike], *, precision: float | None = None) -> PrimitiveJob:
        coerced = (EstimatorPub.coerce(pub, self.default_precision if precision is None else precision) for pub in pubs)
        return self._start(starmap(_plan_estimation, enumerate(coerced)), stream=False)


def _plan_estimation(n: int, pub: EstimatorPub) -> _Planned:
    if pub.precision <= 0:
        raise CannotRun(f"pub {n} has a precision of {pub.precision}; a device needs one above 0")
    shots = math.ceil(pub.precision**-2)
    commands = [_command(circuit, shots, pub=n, terms=terms) for circuit, terms in _measurements(pub)]
    return pub, {"metadata": {"target_precision": float(pub.precision), "shots": shots}}, commands


def _measurements(pub: EstimatorPub) -> Iterator[tuple[QuantumCircuit, list[Any]]]:
    """Yields circuits and their terms. A term is a mask of bits, and the places and weights of their parity."""
    points = list(np.ndindex(pub.parameter_values.shape))
    numbers = np.broadcast_to(np.arange(len(points)).reshape(pub.parameter_values.shape), pub.shape)
    observables = np.broadcast_to(np.asarray(pub.observables), pub.shape)
    uses: dict[int, dict[str, list[Any]]] = defaultdict(lambda: defaultdict(list))
    for place, (point, observable) in enumerate(zip(numbers.flat, observables.flat, strict=True)):
        for pauli, weight in _pauli_terms(observable).items():
            uses[point][pauli].append([place, weight])

    for point, paulis in uses.items():
        bound = _bound(pub, points[point])
        for group in PauliList(sorted(paulis)).group_commuting(qubit_wise=True):
            x, z = group.x.any(axis=0), group.z.any(axis=0)
            qubits = np.flatnonzero(x | z).tolist() or [0]
            circuit, register = bound.copy(), ClassicalRegister(len(qubits), uuid4().hex)
            circuit.add_register(register)
            for qubit, bit in zip(qubits, register, strict=True):
                if x[qubit] and z[qubit]:
                    circuit.sdg(qubit)
                if x[qubit]:
                    circuit.h(qubit)
                circuit.measure(qubit, bit)
            masks = [sum(1 << int(n) for n in np.flatnonzero(row[qubits])) for row in group.x | group.z]
            labelled = zip(masks, group.to_labels(), strict=True)
            yield circuit, [[hex(mask << bound.num_clbits), paulis[pauli]] for mask, pauli in labelled]


def _pauli_terms(observable: Mapping[str, float]) -> dict[str, float]:
    """Writes each projector as a sum of two Paulis. Qiskit would read a leading +, - or 1 as a phase."""
    terms: dict[str, float] = defaultdict(float)
    for label, weight in observable.items():
        if sum(letter not in "IXYZ" for letter in label) > _MAX_PROJECTORS:
            raise CannotRun(f"a term of an observable may have up to {_MAX_PROJECTORS} projectors; use the Sampler")
        for pauli, share in SparsePauliOp.from_sparse_observable(SparseObservable(label)).to_list():
            terms[pauli] += float(weight * share.real)
    return terms


def _estimated(plan: Json, runs: list[_Run]) -> PubResult:
    """Each shot gives a value of the terms that its circuit measures. Circuits are independent, so variances add."""
    shape = tuple(plan["shape"])
    evs, variances = np.zeros(shape), np.zeros(shape)
    for label, data in runs:
        outcomes, counts = [int(bits, 16) for bits in data["counts"]], np.array(list(data["counts"].values()))
        shots = counts.sum()  # A device may discard some.
        terms = defaultdict(list)
        for text, uses in label["terms"]:
            mask = int(text, 16)
            signs = np.array([1 - 2 * ((bits & mask).bit_count() % 2) for bits in outcomes], np.int8)
            for place, weight in uses:
                terms[place].append((float(weight), signs))
        for place, weighted in terms.items():
            values = sum((weight * signs.astype(float) for weight, signs in weighted), np.zeros(len(counts)))
            mean = counts @ values / shots
            evs.flat[place] += mean
            variances.flat[place] += counts @ (values - mean) ** 2 / max(shots - 1, 1) / shots
    return PubResult(
        DataBin(evs=evs, stds=np.asarray(np.sqrt(variances)), shape=shape), metadata=dict(plan["metadata"])
    )
