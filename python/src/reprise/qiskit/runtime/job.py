"""A primitive's job, with the methods of IBM's."""

from collections.abc import Sequence
from contextlib import suppress
from datetime import UTC, datetime
from typing import TYPE_CHECKING, Any, NoReturn

from qiskit import QuantumCircuit
from qiskit.exceptions import QiskitError
from qiskit.primitives import PrimitiveResult

from ..._wire import Json
from ...errors import JobEnded
from ...outcomes import _Answers
from ...session import Batch
from ..errors import JobTimeout, as_qiskit
from ..job import RepriseJob, checked
from ..primitives import PrimitiveJob
from .backend import IBMBackend
from .exceptions import IBMRuntimeError, RuntimeInvalidStateError, RuntimeJobFailureError, RuntimeJobMaxTimeoutError
from .models import BackendProperties

if TYPE_CHECKING:
    from .service import QiskitRuntimeService

# As OVERTIME in clocks.star.
_OVERTIME = "limit: the job has used its max_execution_time"
_UNTIMED = "another kind of primitive made it, or an earlier release opened its booking"
_SHOWN_OPTIONS = ("dynamical_decoupling", "twirling", "resilience")


def stamp(seconds: float | None) -> str | None:
    return None if seconds is None else datetime.fromtimestamp(seconds, UTC).isoformat()


class RuntimeJobV2(PrimitiveJob):
    """Its status is a text: QUEUED, RUNNING, DONE, ERROR or CANCELLED."""

    JOB_FINAL_STATES = ("DONE", "CANCELLED", "ERROR")

    def __init__(
        self,
        service: "QiskitRuntimeService",
        shares: Sequence[RepriseJob],
        metadata: Sequence[Json] = (),
        about: Json | None = None,
        pubs: Sequence[Any] = (),
    ) -> None:
        """``about`` is what the run told its session, from which a job that was found again gets it."""
        super().__init__(shares, metadata)
        self._service, self._given, self._pubs = service, about, pubs
        self._behind: Batch | None = None
        """The job before it in its session."""

    def __repr__(self) -> str:
        return f"<RuntimeJobV2({self.job_id()!r})>"

    @as_qiskit()
    def _answers(self) -> _Answers:
        return self.shares[0].batch._now()

    @property
    def _about(self) -> Json:
        """Is empty if another kind of primitive made the job."""
        self._given = self._given or self._answers().about
        return self._given or {}

    def status(self) -> str:
        status = str(super().status().name)
        if status == "RUNNING" and self._behind:
            with as_qiskit(), suppress(JobEnded):
                return status if self._behind.done() else "QUEUED"
        return status

    def errored(self) -> bool:
        return self.status() == "ERROR"

    def wait_for_final_state(self, timeout: float | None = None, poll_interval: float | None = None) -> None:
        """Outcomes are pushed, so it returns sooner than any ``poll_interval`` would."""
        for share in self.shares:
            try:
                with as_qiskit(), suppress(JobEnded):
                    share.batch.result(timeout)
            except TimeoutError as error:
                raise JobTimeout(f"{error}; job {self.job_id()} goes on") from error

    def result(self, timeout: float | None = None, *, poll_interval: float | None = None) -> PrimitiveResult:
        try:
            result = super().result(timeout)
        except JobTimeout:
            raise
        except QiskitError as error:
            if self.cancelled():
                raise RuntimeInvalidStateError(f"job {self.job_id()} was cancelled, so it has no result") from error
            if not (message := self.error_message()):
                raise
            raise (RuntimeJobMaxTimeoutError if _OVERTIME in message else RuntimeJobFailureError)(message) from error
        options = self._about.get("options", {})
        result.metadata.update({name: options[name] for name in _SHOWN_OPTIONS if name in options})
        return result

    def error_message(self) -> str | None:
        if not self.errored():
            return None
        outcomes = (checked(each) for share in self.shares for each in share.batch.so_far().values())
        failures = (f"circuit {each.label['name']!r}: {each.error}" for each in outcomes if each.label and each.error)
        return f"job {self.job_id()} failed: {next(failures, None) or self.shares[0].batch.session.job.status().error}"

    def cancel(self) -> None:
        """Returns once the job has stopped, unless it is one of a script that has been interrupted."""
        if self.in_final_state():
            raise RuntimeInvalidStateError(f"job {self.job_id()} has ended, so it cannot be cancelled")
        super().cancel()
        self.wait_for_final_state()

    def _time(self) -> Json:
        """As session.star gives it with the latest outcome."""
        return max(self._answers().times.copy().values(), key=lambda each: (each["at"], each["spent"]), default={})

    def usage(self, partial: bool = False) -> float:
        """The seconds for which the device worked on it. That is 0 until it has ended, unless ``partial``."""
        if not (is_final := self.in_final_state()) and not partial:
            return 0
        has_own_session = not self.session_id and self.shares[0].batch.session._args.get("renew")
        if is_final and has_own_session and not self._answers().complete:
            return max(self._logged_seconds(), float(self._time().get("spent", 0)))
        if not (time := self._time()) and any(each.ok for each in self._answers().outcomes.copy().values()):
            raise IBMRuntimeError(f"the time of job {self.job_id()} was not counted, as {_UNTIMED}")
        return float(time.get("spent", 0))

    @as_qiskit()
    def _logged_seconds(self) -> float:
        """Is for a job whose session was cancelled with it, and so gave no last outcome."""
        records = self.shares[0].batch.session.job.records("telemetry", follow=True)
        events = (record.fields["value"] for record in records)
        return float(max((each["seconds"] for each in events if each.get("event") == "spent"), default=0))

    def metrics(self) -> Json:
        is_final, time, seconds = self.in_final_state(), self._time(), self.usage(partial=True)
        created = self._answers().about or {}
        times = {"created": created.get("created"), "running": time.get("began")}
        times["finished"] = time.get("at") if is_final else None
        usage = dict.fromkeys(("seconds", "quantum_seconds", "qpu_charge_time_seconds"), seconds)
        return {
            "timestamps": {name: stamp(each) for name, each in times.items()},
            "usage": usage | {"status": "completed" if is_final else "pending"},
        }

    @property
    def usage_estimation(self) -> Json:
        """No estimate is made ahead."""
        return {"quantum_seconds": self.usage() if self.in_final_state() else None}

    @property
    def creation_date(self) -> datetime | None:
        """In local time. A script's job has none before its first outcome."""
        created = (self._answers().about or {}).get("created")
        return None if created is None else datetime.fromtimestamp(created, UTC).astimezone()

    @property
    def primitive_id(self) -> str | None:
        return self._about.get("program")

    @property
    def session_id(self) -> str | None:
        return self._about.get("session")

    @property
    def tags(self) -> list[str]:
        return list(self._about.get("options", {}).get("environment", {}).get("job_tags") or ())

    @property
    def inputs(self) -> Json:
        """Only the job that ``run`` returned has the ``pubs``. ``reprise commands`` shows the circuits of any."""
        pubs = [(each,) if isinstance(each, QuantumCircuit) else each for each in self._pubs]
        return {"version": 2, "options": self._about.get("options", {})} | ({"pubs": pubs} if pubs else {})

    def backend(self, timeout: float | None = None) -> IBMBackend:
        if not (name := self._about.get("backend")):
            name = self.shares[0]._outcomes(timeout)[0].device
        return self._service.backend(str(name))

    def logs(self) -> NoReturn:
        raise IBMRuntimeError(f"logs() is not carried out; use `reprise logs {self.shares[0].batch.session.id}`")

    def update_tags(self, new_tags: Sequence[str]) -> NoReturn:
        raise IBMRuntimeError("update_tags() is not carried out; set options.environment.job_tags before the run")

    def properties(self, refresh: bool = False) -> BackendProperties:
        """The device's present ones. Those under which the job ran are the ``settings`` in its result's metadata."""
        return self.backend().properties(refresh)
