"""Primitives whose jobs outlive their client. The circuits' labels hold all that is needed to read the result."""

from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence
from contextlib import suppress
from dataclasses import replace
from functools import partial
from itertools import chain
from typing import Any

from qiskit.exceptions import QiskitError
from qiskit.primitives import (
    BaseEstimatorV2,
    BasePrimitiveJob,
    BaseSamplerV2,
    EstimatorPubLike,
    PrimitiveResult,
    SamplerPubLike,
)
from qiskit.primitives.containers.estimator_pub import EstimatorPub
from qiskit.primitives.containers.sampler_pub import SamplerPub
from qiskit.providers import JobError, JobStatus

from .._amending import Tags
from .._script import edition
from .._wire import Deadline, Json
from ..outcomes import Outcome
from ..session import Command, Session
from .backend import RepriseBackend, get_backend
from .calibration import Calibration
from .errors import CannotRun
from .export import metadata_of, plain_metadata
from .job import RepriseJob, checked
from .measuring import Planner
from .options import EstimatorOptions, Mitigation, PrimitiveOptions, SamplerOptions
from .results import Analysis, EstimatorResult
from .sampling import SamplingPlanner
from .stacking import Pub, stacked
from .sweeps import dealt, dealt_by_point, pipelined

_ID_SEPARATOR = "+"
_LONGEST_S = 1e9

_Planned = tuple[Json, list[Command]]
_Plan = Callable[[int, Any], _Planned]


class PrimitiveJob(BasePrimitiveJob):
    """``shares`` are the backend's jobs, one for each device asked for. They have each circuit that has finished."""

    def __init__(self, shares: Sequence[RepriseJob], metadata: Sequence[Json] = ()) -> None:
        super().__init__(_ID_SEPARATOR.join(each.job_id() for each in shares))
        self._circuit_metadata = metadata
        self._calibration: Calibration | None = None
        """Another job's, if the run uses that."""
        self.shares = shares

    @property
    def circuits(self) -> RepriseJob:
        """The only share."""
        if len(self.shares) > 1:
            raise JobError(f"job {self.job_id()} is spread over several devices; read its shares")
        return self.shares[0]

    def result(self, timeout: float | None = None) -> PrimitiveResult:
        """Waits for every pub. Raises QiskitError if a circuit failed. A timeout cancels nothing."""
        return self._analysis(timeout).result()

    def reanalyse(
        self, timeout: float | None = None, *, calibration: EstimatorResult | None = None, **options: Any
    ) -> PrimitiveResult:
        """Is ``result().reanalyse(...)``, and works even if the run's own mitigation fails."""
        return self._analysis(timeout).changed(calibration, options).result()

    def _analysis(self, timeout: float | None) -> Analysis:
        outcomes = self._outcomes(timeout)
        plan = outcomes[0].label["pubs"][0]
        if not self._calibration and "calibration" in plan:
            self._calibration = _found(self.shares[0].backend(), plan["calibration"])._analysis(timeout).calibration
        calibration = self._calibration or Calibration(self.job_id(), outcomes)
        mitigation = Mitigation(**plan.get("mitigation", {}))
        return Analysis(self.job_id(), outcomes, self._circuit_metadata, calibration, mitigation)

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
        return [
            replace(outcome, label=outcome.label | {"source": (share.job_id(), n)})
            for share, outcomes in zip(self.shares, shares, strict=True)
            for n, outcome in enumerate(outcomes)
        ]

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


def _found(backend: RepriseBackend, job_id: str) -> PrimitiveJob:
    return PrimitiveJob([backend.retrieve_job(each) for each in job_id.split(_ID_SEPARATOR)])


def _ways(given: Iterable[object], coerced: Iterator[Pub]) -> Iterator[Iterable[tuple[Pub, int]]]:
    """Yields the pubs stacked, if any can be, and then as given, so that an error names the right one.

    A generator may change its circuit for the next pub, so only a list's are stacked.
    """
    pubs: Iterable[Pub] = coerced
    if isinstance(given, Sequence) and not edition.is_before(1):
        pubs = list(coerced)
        if len(fewer := list(stacked(pubs))) < len(pubs):
            yield fewer
    yield ((each, 0) for each in pubs)


def _planned(
    given: Iterable[object], coerced: Iterator[Pub], begin: Callable[[], _Plan], backend: RepriseBackend
) -> tuple[list[Json], list[Command], list[Json]]:
    with backend._exporting():
        *others, last = _ways(given, coerced)
        for pubs in others:
            with suppress(CannotRun):
                return _gathered(pubs, begin(), backend)
        return _gathered(last, begin(), backend)


def _gathered(
    pubs: Iterable[tuple[Pub, int]], plan_of: _Plan, backend: RepriseBackend
) -> tuple[list[Json], list[Command], list[Json]]:
    """Finishes with each pub before it takes the next, for which a generator may change its arrays."""
    plans, commands, metadata = [], [], []
    for n, (pub, count) in enumerate(pubs):
        plan, of_pub = plan_of(n, pub)
        if count:
            plan["stacked"] = True
        backend._check_circuit(pub.circuit)
        plan["shape"] = list(pub.shape)
        plan["metadata"]["circuit_metadata"] = plain_metadata(pub.circuit)
        plans.append(plan)
        commands += of_pub
        metadata.append(metadata_of(pub.circuit))
    if not commands:
        raise CannotRun("there is nothing to run; give at least one pub with a point")
    return plans, commands, metadata


def _option(name: str) -> Any:
    """An attribute that stands for one of the options."""
    return property(lambda self: getattr(self.options, name), lambda self, value: setattr(self.options, name, value))


def _options(kind: type[PrimitiveOptions]) -> Any:
    """An attribute that keeps a checked copy of the options that it is given."""
    return property(lambda self: self._options, lambda self, given: setattr(self, "_options", kind.of(given)))


class _Primitive:
    options: PrimitiveOptions
    _told: Json | None = None
    """Asks the session to keep the time of each run, with these entries; see session.star."""

    def __init__(
        self, backend: RepriseBackend | None, mode: RepriseBackend | Session | None, devices: int | Sequence[str]
    ) -> None:
        given = mode if backend is None else backend if mode is None else None
        if not isinstance(given, RepriseBackend | Session):
            raise TypeError("a primitive needs one backend from get_backend, or as its mode, a backend or a session")
        self.backend, self.devices = get_backend(given) if isinstance(given, Session) else given, devices
        self.backend._spread(devices)  # That checks them.

    def retrieve_job(self, job_id: str) -> PrimitiveJob:
        """Finds a job again by its ``job_id()``, from any process."""
        return _found(self.backend, job_id)

    def _timed(self, shares: int) -> Json:
        """What the session of each share is to know of its time."""
        most = self.options.max_execution_time
        return (self._told or {}) | ({"most": min(most / shares, _LONGEST_S)} if most else {})

    def _start(
        self, dealt: Iterable[tuple[RepriseBackend, list[Command]]], plans: list[Json], stream: bool, tags: Tags
    ) -> list[RepriseJob]:
        hands, shares = [each for each in dealt if each[1]], []
        try:
            for n, (backend, whole) in enumerate(hands):
                # A run that may move keeps each row on one device, unless it was asked to use several.
                hand = whole if backend._move and self.devices == 1 else pipelined(whole)
                heading: Json = {"pubs": plans} if n == 0 else {}
                if self.devices != 1:
                    heading["share"] = [n, len(hands)]
                hand[0] = replace(hand[0], label=hand[0].label | heading)
                tagged = backend._tagged(self.options.environment.job_tags or ())._tagged(tags)
                shares.append(tagged.start(hand, stream, timed=self._timed(len(hands))))
        except BaseException:
            for share in shares:
                with suppress(QiskitError):  # The first error is the one to show.
                    share.cancel()
            raise
        return shares


class Sampler(_Primitive, BaseSamplerV2):
    """Samples circuits' classical registers. ``mode`` and ``devices`` are as for the :class:`Estimator`."""

    options: SamplerOptions = _options(SamplerOptions)
    default_shots: int = _option("default_shots")

    def __init__(
        self,
        backend: RepriseBackend | None = None,
        options: SamplerOptions | Mapping[str, Any] | None = None,
        *,
        mode: RepriseBackend | Session | None = None,
        default_shots: int | None = None,
        devices: int | Sequence[str] = 1,
    ) -> None:
        super().__init__(backend, mode, devices)
        self._options = SamplerOptions.of(options)
        if default_shots is not None:
            self.default_shots = default_shots

    def run(self, pubs: Iterable[SamplerPubLike], *, shots: int | None = None, tags: Tags = ()) -> PrimitiveJob:
        planner = SamplingPlanner(self.options, lambda: self.backend.target)
        coerced = (SamplerPub.coerce(pub, planner.default_shots if shots is None else shots) for pub in pubs)
        plans, commands, metadata = _planned(pubs, coerced, lambda: planner.plan, self.backend)
        backends = self.backend._spread(self.devices)
        hands = zip(backends, dealt(commands, len(backends)), strict=True)
        return PrimitiveJob(self._start(hands, plans, stream=True, tags=tags), metadata)


class Estimator(_Primitive, BaseEstimatorV2):
    """Estimates observables, with 1 / precision² shots for each group of terms that can be measured together.

    ``mode`` and ``options`` are as for IBM's. With the id of an earlier job as its ``calibration``, it corrects readout
    by what that job measured, and measures none itself.
    A run is spread over up to so many ``devices``, or over those of a list. Each pub's metadata then names them.
    """

    options: EstimatorOptions = _options(EstimatorOptions)
    default_precision: float = _option("default_precision")

    def __init__(
        self,
        backend: RepriseBackend | None = None,
        options: EstimatorOptions | Mapping[str, Any] | None = None,
        *,
        mode: RepriseBackend | Session | None = None,
        default_precision: float | None = None,
        calibration: str | None = None,
        # Divides a large run's time by about that number. It is 1, as devices differ in their errors: raise it if
        # points need not be compared more finely than that (journal/sweeps.md).
        devices: int | Sequence[str] = 1,
    ) -> None:
        super().__init__(backend, mode, devices)
        self._options = EstimatorOptions.of(options)
        if default_precision is not None:
            self.default_precision = default_precision
        self._calibration: Calibration | None = None
        if calibration is not None:
            if not isinstance(calibration, str):
                raise TypeError(f"calibration is a {type(calibration).__name__}; give an estimator's job_id()")
            self._calibration = self.retrieve_job(calibration)._analysis(None).calibration
            if self.options.resilience.measure_mitigation is None:
                self.options.resilience.measure_mitigation = True

    def run(self, pubs: Iterable[EstimatorPubLike], *, precision: float | None = None, tags: Tags = ()) -> PrimitiveJob:
        planner = Planner(self.options, lambda: self.backend.target)
        if planner.mitigates and self.backend._move:
            raise CannotRun("mitigation needs one device for all of an estimate's shots; use a backend without move")
        coerced = (EstimatorPub.coerce(pub, precision) for pub in pubs)

        def begin() -> _Plan:
            planner.forget()
            return partial(self._plan, planner)

        plans, commands, metadata = _planned(pubs, coerced, begin, self.backend)
        is_unplaced = planner.mitigates and not all(plan["physical"] for plan in plans)
        backend = (is_unplaced and self._for_unplaced()) or self.backend
        if is_unplaced and not edition.is_before(2):
            backend = backend._without_placing_newcomers()
        backends = backend._spread(self.devices, move=not planner.mitigates)
        if "twirls" in plans[0]:
            hands = dealt_by_point(commands, len(backends), [plan["twirls"] for plan in plans])
        else:
            hands = dealt(commands, len(backends))
        if self._calibration:
            _check_covers(self._calibration, planner, backends)
            plans[0]["calibration"] = self._calibration.job_id
        elif planner.mitigation.measure_mitigation:
            (calibrations,) = dealt(list(planner.calibrations()), 1)
            hands = [hand and calibrations + hand for hand in hands]
        job = PrimitiveJob(self._start(zip(backends, hands, strict=True), plans, stream=False, tags=tags), metadata)
        job._calibration = self._calibration
        return job

    def _for_unplaced(self) -> RepriseBackend | None:
        """The backend on which circuits without a layout can be mitigated."""
        if not self.backend._may_place_qubits():
            return self.backend
        named = self.devices if isinstance(self.devices, Sequence) else ()
        return None if edition.is_before(1) else self.backend._without_placing(named)

    def _plan(self, planner: Planner, n: int, pub: EstimatorPub) -> _Planned:
        if planner.mitigates and pub.circuit.layout is None and not self._for_unplaced():
            problem = f"circuit {pub.circuit.name!r} has no layout, so mitigation's circuits could get different qubits"
            raise CannotRun(f"{problem}; transpile it for one device, or with an initial_layout")
        plan, commands = planner.plan(n, pub)
        if planner.allows_routing and "twirls" in plan and self.backend._may_move_qubits(pub.circuit):
            plan["routed"] = True
        return plan, commands


def _check_covers(calibration: Calibration, planner: Planner, backends: Sequence[RepriseBackend]) -> None:
    """Refuses a run that the calibration may not fit. A session's device is checked only with the result."""
    if not planner.mitigation.measure_mitigation:
        raise CannotRun("a calibration has no effect without measure_mitigation")
    for device in (each for backend in backends if not backend.held for each in backend._devices):
        for physical, (_, qubits) in planner.measured.items():
            calibration.readout(device.name, physical, qubits)
