"""A batch of circuits as a Qiskit job."""

from collections.abc import Callable, Sequence
from typing import Any, NoReturn

from qiskit.exceptions import QiskitError
from qiskit.providers import BackendV2, JobStatus, JobTimeoutError, JobV1
from qiskit.result import Result
from qiskit.result.models import ExperimentResult, ExperimentResultData

from .._wire import Json
from ..errors import JobEnded
from ..session import Batch, Outcome
from ..views import State


class RepriseJob(JobV1):
    """The circuits of one ``run``. ``batch.session.job`` is the Reprise job that runs them."""

    def __init__(self, backend: BackendV2, batch: Batch, metadata: Sequence[Json] = ()) -> None:
        super().__init__(backend, batch.id)
        self._circuit_metadata = metadata
        self.batch = batch

    def submit(self) -> NoReturn:
        raise QiskitError("the job was submitted by backend.run")

    def cancel(self) -> None:
        """Cancels the session in which the circuits run, unless they have finished."""
        if not self.in_final_state():
            self.batch.session.cancel()

    def status(self) -> JobStatus:
        """DONE even if some circuits failed. Qiskit has no "cancelling", so that is RUNNING."""
        try:
            if self.batch.done():
                return JobStatus.DONE
        except JobEnded as ended:
            return JobStatus.CANCELLED if ended.status.state == State.CANCELLED else JobStatus.ERROR
        return JobStatus.QUEUED if self.batch.session.job.status().waiting_for else JobStatus.RUNNING

    def result(self, timeout: float | None = None) -> Result:
        """Waits for every circuit. One that failed raises QiskitError only when its own data is read."""
        try:
            outcomes = self.batch.result(timeout)
        except TimeoutError as error:
            raise JobTimeoutError(str(error)) from error
        metadata = self._circuit_metadata or [{} for _ in outcomes]
        return Result(
            backend_name=self.backend().name,
            backend_version=self.backend().backend_version,
            job_id=self.job_id(),
            success=all(outcome.ok for outcome in outcomes),
            status="COMPLETED" if all(outcome.ok for outcome in outcomes) else "PARTIAL COMPLETED",
            results=[_experiment(*each) for each in zip(outcomes, metadata, strict=True)],
        )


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
    to_hex = _hex_reader(header.pop("declared", None))
    if not outcome.ok:
        problem = f"circuit {header['name']!r} failed: {outcome.error}"
        return ExperimentResult(shots=0, success=False, data=_NoData(problem), status=problem, header=header)
    names = {bits: to_hex(bits) for bits in outcome.counts}
    data: dict[str, Any] = {"counts": {names[bits]: count for bits, count in outcome.counts.items()}}
    if outcome.shots:
        data["memory"] = [names[bits] for bits in outcome.shots]
    return ExperimentResult(
        shots=sum(outcome.counts.values()),
        success=True,
        data=ExperimentResultData(**data),
        status="DONE",
        header=header,
        device=outcome.device,
        noisy=outcome.noisy,
    )


def _hex_reader(declared: list[int] | None) -> Callable[[str], str]:
    """A device puts the first bit declared rightmost, and Qiskit the circuit's bit 0."""

    def read(outcome: str) -> str:
        bits = outcome.replace(" ", "")
        if declared is None:
            return hex(int(bits or "0", 2))
        return hex(sum(int(bit) << index for bit, index in zip(reversed(bits), declared, strict=True)))

    return read
