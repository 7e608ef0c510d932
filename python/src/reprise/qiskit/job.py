"""A batch of circuits as a Qiskit job."""

from collections.abc import Callable, Sequence
from dataclasses import replace
from functools import cache
from typing import Any, NoReturn

from qiskit.exceptions import QiskitError
from qiskit.providers import BackendV2, JobError, JobStatus, JobV1
from qiskit.result import Result
from qiskit.result.models import ExperimentResult, ExperimentResultData

from .._script import edition
from .._wire import Json
from ..errors import JobEnded
from ..outcomes import Outcome, bits_of, provenance
from ..packed import PackedShots
from ..session import Batch
from ..views import State
from .errors import JobTimeout, as_qiskit

_ANY_DEVICE = "reprise:quantum"


def _is_or_names(status: JobStatus, other: object) -> Any:
    return status.name == other if isinstance(other, str) else status is other or NotImplemented


# IBM's jobs give a status as its name, and Qiskit's as a member, which programs compare with `is`. Only the member
# itself can pass both tests. It hashes as its name already (journal/bugs/a-status-did-not-equal-its-name.md).
if not edition.is_before(1):
    JobStatus.__eq__ = _is_or_names


class RepriseJob(JobV1):
    """The circuits of one ``run``. ``batch.session.job`` is the Reprise job that runs them."""

    def __init__(self, backend: BackendV2, batch: Batch, metadata: Sequence[Json] = (), alone: bool = False) -> None:
        super().__init__(backend, batch.id)
        self._circuit_metadata = metadata
        self._alone = alone
        self.batch = batch

    def submit(self) -> NoReturn:
        raise QiskitError("the job was submitted by backend.run")

    @as_qiskit()
    def cancel(self) -> None:
        """Cancels the circuits that have not finished. A session or booking in which they run goes on."""
        if not self.in_final_state():
            (self.batch.session if self._alone else self.batch).cancel()

    @as_qiskit()
    def status(self) -> JobStatus:
        """DONE if any circuit has a result, and ERROR if none has. Qiskit has no "cancelling", so that is RUNNING."""
        try:
            if self.batch.done():
                outcomes = self.batch.result()
                if any(outcome.error == "cancelled" for outcome in outcomes):
                    return JobStatus.CANCELLED
                return JobStatus.DONE if any(checked(outcome).ok for outcome in outcomes) else JobStatus.ERROR
        except JobEnded as ended:
            return JobStatus.CANCELLED if ended.status.state == State.CANCELLED else JobStatus.ERROR
        return JobStatus.QUEUED if self.batch.session.job.status().waiting_for else JobStatus.RUNNING

    @as_qiskit()
    # partial gives the finished circuits early. Off, as Qiskit's callers expect all: set it to look into a long
    # batch. Gain not measured, and no journal entry covers it.
    def result(self, timeout: float | None = None, *, partial: bool = False) -> Result:
        """Waits for every circuit, or with ``partial``, for none.

        One that failed or has not finished raises QiskitError only when its own data is read.
        """
        commands = self._outcomes(timeout, partial)
        outcomes = [row for command in commands for row in _circuits_of(command)]
        metadata = self._circuit_metadata or [outcome.label.get("metadata", {}) for outcome in outcomes]
        success = bool(outcomes) and all(outcome.ok for outcome in outcomes)
        failed = not partial and not any(outcome.ok for outcome in outcomes)
        return Result(
            backend_name=_true_name(self.backend().name, outcomes),
            backend_version=self.backend().backend_version,
            job_id=self.job_id(),
            success=success,
            status="COMPLETED" if success else "ERROR" if failed else "PARTIAL COMPLETED",
            results=[_experiment(*each) for each in zip(outcomes, metadata, strict=True)],
            **provenance([outcome for outcome in outcomes if outcome.ok]),
        )

    @as_qiskit()
    def _outcomes(self, timeout: float | None, partial: bool = False) -> list[Outcome]:
        """One for each command, with an error if it has not finished."""
        missing = "it has not finished"
        try:
            if not partial:
                self.batch.result(timeout)
        except TimeoutError as error:
            raise JobTimeout(f"{error}; job {self.job_id()} goes on") from error
        except JobEnded as ended:
            missing = str(ended)
        answers = self.batch._now()
        known = {} if answers.complete else {n: replace(each, error=missing) for n, each in answers.begun().items()}
        known |= answers.outcomes.copy()
        self.batch.session._check_trust()
        if not known and not partial:
            raise JobError(missing)
        return [
            checked(known[n]) if n in known else Outcome(None, missing, None, False, {"name": f"number {n}"}, [])
            for n in range(self.batch.total or max(known, default=-1) + 1)
        ]


def _circuits_of(outcome: Outcome) -> list[Outcome]:
    """Each row of a primitive's sweep counts as a circuit."""
    if not outcome.rows:
        return [outcome] * len(outcome.label.get("places", [0]))
    finished = [checked(replace(row, label=outcome.label)) for row in outcome.rows]
    return finished + [outcome] * (len(outcome.label["places"]) - len(finished))


def provenance_of_rows(outcomes: Sequence[Outcome]) -> Json:
    return provenance([row for outcome in outcomes for row in outcome.rows or [outcome]])


def origin(outcomes: Sequence[Outcome]) -> Json:
    """The provenance of a primitive's outcomes, with their ``commands``: their positions in each batch, by its id."""
    commands: dict[str, list[int]] = {}
    for batch, position in (each.label["source"] for each in outcomes):
        commands.setdefault(batch, []).append(position)
    return provenance_of_rows(outcomes) | {"commands": commands}


def _true_name(name: str, outcomes: list[Outcome]) -> str:
    """A job may be retrieved through the backend of another device."""
    used = {f"reprise:{outcome.device}" for outcome in outcomes if outcome.device}
    if name == _ANY_DEVICE or used <= {name}:
        return name
    return used.pop() if len(used) == 1 else _ANY_DEVICE


def checked(outcome: Outcome) -> Outcome:
    """Fails an outcome that is not what the backend asked for. A provider's device may return any value."""
    if not outcome.ok:
        return outcome
    wanted = outcome.label.get("wanted", {})
    error = next(filter(None, (_shortfall(each, wanted) for each in outcome.rows or [outcome])), None)
    return replace(outcome, error=error) if error else outcome


def _shortfall(outcome: Outcome, wanted: Json) -> str | None:
    counts = outcome.value.get("counts") if isinstance(outcome.value, dict) else None
    if wanted.get("device", outcome.device) != outcome.device:  # A booking of an earlier release can do that.
        return f"it outlasted its booking and ran on {outcome.device}; run it again"
    if outcome.device in wanted.get("avoid", ()):  # Its session was bound to that device already.
        return f"it has no layout, which mitigation needs on {outcome.device}; transpile it for that device"
    if 0 < len(outcome.shots) < wanted.get("shots", 0):
        return f"{outcome.device} gave {len(outcome.shots)} of {wanted['shots']} shots, and a sampler needs all"
    if isinstance(outcome.shots, PackedShots):
        return None
    if not (isinstance(counts, dict) and all(isinstance(n, int) for n in counts.values()) and any(counts.values())):
        return f"{outcome.device} gave no counts of shots"
    if wanted.get("memory") and not bits_of(outcome.shots):
        advice = "which samplers and memory=True need; backend.run gives its counts"
        return f"{outcome.device} gave no single shots, {advice}"
    return None


class _NoData(ExperimentResultData):
    """BackendSamplerV2 never looks at ``success``, and would read missing memory as shots of all zeros."""

    def __init__(self, problem: str) -> None:
        super().__init__()
        self._problem = problem

    @property
    def memory(self) -> NoReturn:
        raise QiskitError(self._problem)


def _experiment(outcome: Outcome, metadata: Json) -> ExperimentResult:
    header = outcome.label | {"metadata": metadata}
    header.pop("wanted", None)
    to_hex = cache(_hex_reader(header.pop("declared", None)))
    if not outcome.ok:
        problem = f"circuit {header['name']!r} failed: {outcome.error}"
        return ExperimentResult(
            shots=0, success=False, data=_NoData(problem), status=problem, header=header, **provenance([outcome])
        )
    data: dict[str, Any] = {"counts": {to_hex(bits): count for bits, count in outcome.counts.items()}}
    if shots := bits_of(outcome.shots):
        data["memory"] = [to_hex(bits) for bits in shots]
    return ExperimentResult(
        shots=sum(outcome.counts.values()),
        success=True,
        data=ExperimentResultData(**data),
        status="DONE",
        header=header,
        **provenance([outcome]),
    )


def _hex_reader(declared: list[int] | None) -> Callable[[str], str]:
    """A device puts the first bit declared rightmost, and Qiskit the circuit's bit 0."""

    def read(outcome: str) -> str:
        bits = outcome.replace(" ", "")
        if declared is None:
            return hex(int(bits or "0", 2))
        return hex(sum(int(bit) << index for bit, index in zip(reversed(bits), declared, strict=True)))

    return read
