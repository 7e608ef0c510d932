"""Primitives whose jobs outlive their client. The circuits' labels hold all that is needed to read the result."""

import math
from collections import defaultdict
from collections.abc import Iterable, Iterator, Mapping, Sequence
from contextlib import suppress
from dataclasses import replace
from functools import partial
from itertools import chain, starmap
from typing import Any

import numpy as np
from qiskit import ClassicalRegister, QuantumCircuit
from qiskit.exceptions import QiskitError
from qiskit.primitives import (
    BaseEstimatorV2,
    BasePrimitiveJob,
    BaseSamplerV2,
    DataBin,
    EstimatorPubLike,
    PrimitiveResult,
    SamplerPubLike,
)
from qiskit.primitives.containers.estimator_pub import EstimatorPub
from qiskit.primitives.containers.sampler_pub import SamplerPub
from qiskit.providers import JobError, JobStatus
from qiskit.quantum_info import Pauli, PauliList, SparseObservable, SparsePauliOp

from .._amending import Tags
from .._wire import Deadline, Json
from ..outcomes import Outcome
from ..session import Command
from .backend import RepriseBackend
from .errors import CannotRun
from .export import metadata_of, plain_metadata
from .job import RepriseJob, checked, provenance
from .readout import estimated, sampled
from .sweeps import Points, dealt, pipelined

_MAX_PROJECTORS = 10
_ID_SEPARATOR = "+"
# It is in each command's label, so a random name would make equal runs differ.
_REGISTER = "reprise_estimate_5f1c9e"

_Planned = tuple[SamplerPub | EstimatorPub, Json, list[Command]]


class PrimitiveJob(BasePrimitiveJob):
    """``shares`` are the backend's jobs, one for each device asked for. They have each circuit that has finished."""

    def __init__(self, shares: Sequence[RepriseJob], metadata: Sequence[Json] = ()) -> None:
        super().__init__(_ID_SEPARATOR.join(each.job_id() for each in shares))
        self._circuit_metadata = metadata
        self.shares = shares

    @property
    def circuits(self) -> RepriseJob:
        """The only share."""
        if len(self.shares) > 1:
            raise JobError(f"job {self.job_id()} is spread over several devices; read its shares")
        return self.shares[0]

    def result(self, timeout: float | None = None) -> PrimitiveResult:
        """Waits for every pub. Raises QiskitError if a circuit failed. A timeout cancels nothing."""
        outcomes, of_pub = self._outcomes(timeout), defaultdict(list)
        for outcome in outcomes:
            of_pub[outcome.label["pub"]].append(outcome)
        whole = _provenance(outcomes)
        by_row = "share" in outcomes[0].label or "," in whole["device"]
        results = []
        for n, plan in enumerate(outcomes[0].label["pubs"]):
            results.append((sampled if "registers" in plan else estimated)(plan, of_pub[n], by_row))
            results[n].metadata.update(_provenance(of_pub[n]))
        for each, metadata in zip(results, self._circuit_metadata, strict=False):
            each.metadata["circuit_metadata"] = metadata
        return PrimitiveResult(results, metadata={"version": 2} | whole)

    def _outcomes(self, timeout: float | None) -> list[Outcome]:
        deadline = Deadline(timeout)
        shares = [each._outcomes(timeout and deadline.remaining(timeout)) for each in self.shares]
        for outcome in chain(*shares):
            if not outcome.ok:
                raise QiskitError(f"circuit {outcome.label['name']!r} failed: {outcome.error}")
        if [each[0].label.get("share", [0, 1]) for each in shares] != [[n, len(shares)] for n in range(len(shares))]:
            raise JobError(f"{self.job_id()} is not the whole id of a job; give all of its job_id()")
        if "pubs" not in shares[0][0].label:
            raise JobError(f"job {self.job_id()} is not a primitive's; use the backend's retrieve_job")
        return list(chain(*shares))

    def status(self) -> JobStatus:
        """It is final once that of every share is."""
        statuses = {_status_of(each) for each in self.shares}
        if len(statuses) > 1 and statuses & {JobStatus.QUEUED, JobStatus.RUNNING}:
            return JobStatus.RUNNING
        return next(each for each in (JobStatus.CANCELLED, JobStatus.ERROR, *statuses) if each in statuses)

    def done(self) -> bool:
        return bool(self.status() == JobStatus.DONE)

    def running(self) -> bool:
        return bool(self.status() == JobStatus.RUNNING)

    def cancelled(self) -> bool:
        return bool(self.status() == JobStatus.CANCELLED)

    def in_final_state(self) -> bool:
        return all(each.in_final_state() for each in self.shares)

    def cancel(self) -> None:
        for each in self.shares:
            each.cancel()


def _status_of(share: RepriseJob) -> JobStatus:
    status = share.status()
    failed = status == JobStatus.DONE and not all(checked(each).ok for each in share.batch.result())
    return JobStatus.ERROR if failed else status


def _provenance(outcomes: list[Outcome]) -> Json:
    return provenance([row for outcome in outcomes for row in outcome.rows or [outcome]])


class _Primitive:
    def __init__(self, backend: RepriseBackend, devices: int | Sequence[str]) -> None:
        backend._spread(devices)  # That checks them.
        self.backend, self.devices = backend, devices

    def retrieve_job(self, job_id: str) -> PrimitiveJob:
        """Finds a job again by its ``job_id()``, from any process."""
        return PrimitiveJob([self.backend.retrieve_job(each) for each in job_id.split(_ID_SEPARATOR)])

    def _start(self, pubs: Iterable[_Planned], stream: bool, tags: Tags) -> PrimitiveJob:
        """Finishes with each pub before it takes the next, for which a generator may change its arrays."""
        plans, commands, metadata = [], [], []
        for pub, plan, of_pub in pubs:
            plan["shape"] = list(pub.shape)
            plan["metadata"]["circuit_metadata"] = plain_metadata(pub.circuit)
            plans.append(plan)
            commands += of_pub
            metadata.append(metadata_of(pub.circuit))
        if not commands:
            raise CannotRun("there is nothing to run; give at least one pub with a point")
        backends = self.backend._spread(self.devices)
        hands = [each for each in zip(backends, dealt(commands, len(backends)), strict=True) if each[1]]
        shares = []
        try:
            for n, (backend, whole) in enumerate(hands):
                # A run that may move keeps each row on one device, unless it was asked to use several.
                hand = whole if backend._move and self.devices == 1 else pipelined(whole)
                if n == 0:
                    hand[0].label["pubs"] = plans
                if self.devices != 1:
                    hand[0].label["share"] = [n, len(hands)]
                shares.append(backend._tagged(tags).start(hand, stream))
        except BaseException:
            for share in shares:
                with suppress(QiskitError):  # The first error is the one to show.
                    share.cancel()
            raise
        return PrimitiveJob(shares, metadata)


class Sampler(_Primitive, BaseSamplerV2):
    """Samples circuits' classical registers. ``devices`` is as for the :class:`Estimator`."""

    def __init__(self, backend: RepriseBackend, *, default_shots: int = 1024, devices: int | Sequence[str] = 1) -> None:
        super().__init__(backend, devices)
        self.default_shots = default_shots

    def run(self, pubs: Iterable[SamplerPubLike], *, shots: int | None = None, tags: Tags = ()) -> PrimitiveJob:
        coerced = (SamplerPub.coerce(pub, self.default_shots if shots is None else shots) for pub in pubs)
        return self._start(starmap(_plan_sampling, enumerate(coerced)), stream=True, tags=tags)


def _plan_sampling(n: int, pub: SamplerPub) -> _Planned:
    circuit = pub.circuit
    for register in circuit.cregs:
        try:
            DataBin(**{register.name: None}, shape=())
        except (TypeError, ValueError) as error:
            raise CannotRun(f"a sampler's result cannot hold a register named {register.name!r}; rename it") from error
    registers = [[each.name, [circuit.find_bit(bit).index for bit in each]] for each in circuit.cregs]
    points = Points(n, pub, pub.shots)
    every = list(range(points.count))
    commands = [replace(each, packed=True) for each in points.commands(every, every)] if every else []
    return pub, {"registers": registers, "metadata": {"shots": pub.shots}}, commands


class Estimator(_Primitive, BaseEstimatorV2):
    """Estimates observables, with 1 / precision² shots for each group of terms that can be measured together.

    A run is spread over up to so many ``devices``, or over those of a list. Each pub's metadata then names them.
    """

    def __init__(
        self,
        backend: RepriseBackend,
        *,
        default_precision: float = 1 / 64,
        # Divides a large run's time by about that number. It is 1, as devices differ in their errors: raise it if
        # points need not be compared more finely than that (journal/sweeps.md).
        devices: int | Sequence[str] = 1,
    ) -> None:
        super().__init__(backend, devices)
        self.default_precision = default_precision

    def run(self, pubs: Iterable[EstimatorPubLike], *, precision: float | None = None, tags: Tags = ()) -> PrimitiveJob:
        coerced = (EstimatorPub.coerce(pub, self.default_precision if precision is None else precision) for pub in pubs)
        return self._start(starmap(_plan_estimation, enumerate(coerced)), stream=False, tags=tags)


def _plan_estimation(n: int, pub: EstimatorPub) -> _Planned:
    if pub.precision <= 0:
        raise CannotRun(f"pub {n} has a precision of {pub.precision}; a device needs one above 0")
    shots = math.ceil(pub.precision**-2)
    commands = list(_measurements(pub, Points(n, pub, shots))) if pub.size else []
    return pub, {"metadata": {"target_precision": float(pub.precision), "shots": shots}}, commands


def _measurements(pub: EstimatorPub, points: Points) -> Iterator[Command]:
    """A command's ``terms`` are masks of bits, each with its weights in the estimates at offsets from a row's place."""
    numbers = np.broadcast_to(np.arange(points.count).reshape(pub.parameter_values.shape), pub.shape)
    places = np.argsort(numbers, axis=None, kind="stable").reshape(points.count, -1)
    offsets = places[0].tolist()  # Broadcasting gives every point the same.
    for observables, alike in _by_observables(pub, places).items():
        uses = defaultdict(list)
        for offset, observable in zip(offsets, observables, strict=True):
            for pauli, weight in _pauli_terms(dict(observable)).items():
                uses[pauli].append([offset, weight])
        for group in PauliList(sorted(uses)).group_commuting(qubit_wise=True):
            basis = Pauli((group.z.any(axis=0), group.x.any(axis=0)))
            qubits = np.flatnonzero(basis.x | basis.z).tolist() or [0]
            masks = [sum(1 << int(n) for n in np.flatnonzero(row[qubits])) for row in group.x | group.z]
            labelled = zip(masks, group.to_labels(), strict=True)
            terms = [[hex(mask << pub.circuit.num_clbits), uses[pauli]] for mask, pauli in labelled]
            measured = partial(_measured, basis, qubits)
            yield from points.commands(alike, places[alike, 0].tolist(), basis, measured, terms=terms)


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


def _measured(basis: Pauli, qubits: list[int], bare: QuantumCircuit) -> QuantumCircuit:
    circuit, register = bare.copy(), ClassicalRegister(len(qubits), _REGISTER)
    circuit.add_register(register)
    for qubit, bit in zip(qubits, register, strict=True):
        if basis.x[qubit] and basis.z[qubit]:
            circuit.sdg(qubit)
        if basis.x[qubit]:
            circuit.h(qubit)
        circuit.measure(qubit, bit)
    return circuit


def _pauli_terms(observable: Mapping[str, float]) -> dict[str, float]:
    """Writes each projector as a sum of two Paulis. Qiskit would read a leading +, - or 1 as a phase."""
    terms: dict[str, float] = defaultdict(float)
    for label, weight in observable.items():
        if sum(letter not in "IXYZ" for letter in label) > _MAX_PROJECTORS:
            raise CannotRun(f"a term of an observable may have up to {_MAX_PROJECTORS} projectors; use the Sampler")
        for pauli, share in SparsePauliOp.from_sparse_observable(SparseObservable(label)).to_list():
            terms[pauli] += float(weight * share.real)
    return terms
