"""IBM's sessions and batches. Each is a session of Reprise, or a share of its owner's booking."""

import re
from collections.abc import Iterator
from contextlib import suppress
from contextvars import ContextVar, Token
from typing import TYPE_CHECKING, Self

from qiskit.providers import BackendV2

from ..._script import host
from ..._wire import Json
from ...script import now
from ..backend import RepriseBackend
from ..errors import CannotRun, as_qiskit
from .backend import IBMBackend
from .exceptions import IBMRuntimeError, RuntimeInvalidStateError
from .job import RuntimeJobV2, stamp

if TYPE_CHECKING:
    from .service import QiskitRuntimeService

_LONGEST_S = 10**9
# A session that nobody uses or closes ends after so long, as at IBM.
_EXPIRE_S = 8 * 3600
_SPAN = re.compile(r"(?:(\d+)\s*d\s*)?(?:(\d+)\s*h\s*)?(?:(\d+)\s*m\s*)?(?:(\d+)\s*s)?")
_ID = re.compile(r"(\d+)-(dedicated|batch)-(\d+)-[0-9a-f]+")

entered: ContextVar["Session | None"] = ContextVar("entered", default=None)
_of_script: dict[str, "Session"] = {}
"""A script can run only in the sessions that it has opened."""


def _seconds_of(max_time: int | str | None) -> int:
    """Is 0 for no limit."""
    seconds = max_time
    if isinstance(max_time, str) and (span := _SPAN.fullmatch(max_time.strip())):
        seconds = sum(int(count or 0) * unit for count, unit in zip(span.groups(), (86400, 3600, 60, 1), strict=True))
    if seconds is not None and not (isinstance(seconds, int) and 0 < seconds <= _LONGEST_S):
        raise CannotRun(f"max_time cannot be {max_time!r}; give whole seconds, or a text such as '2h 30m 40s'")
    return seconds or 0


class Session:
    """Keeps the device between its jobs. None of them begins later than ``max_time`` after the first."""

    _MODE, _IDLE_S = "dedicated", 30
    session_id: str | None = None

    def __init__(self, backend: BackendV2, max_time: int | str | None = None) -> None:
        if not isinstance(backend, BackendV2):
            raise CannotRun(f"backend is a {type(backend).__name__}; give one from QiskitRuntimeService")
        self._begin(backend, _seconds_of(max_time), [])
        if not isinstance(backend, RepriseBackend):
            if max_time:
                raise CannotRun("max_time is not carried out on a backend that computes in this process")
        else:
            self._bound = bound = backend._bound(self._IDLE_S, _EXPIRE_S)
            self._own = None if backend._session() else bound._session()
            session = bound._session() or bound._joined
            assert session
            self.session_id = f"{session.id}-{self._MODE}-{self._max_time}-{host.new_id(4)}"
            if host.SETTING:
                _of_script[self.session_id] = self

    def _begin(self, backend: BackendV2, max_time: int, jobs: list[RuntimeJobV2] | None) -> None:
        self._backend, self._max_time, self._own_jobs = backend, max_time, jobs
        self._bound, self._own = backend, None
        self._closed_at: float | None = None
        self._tokens: list[Token[Session | None]] = []

    @classmethod
    def from_id(cls, session_id: str, service: "QiskitRuntimeService") -> Self:
        """A script can read another job's session, but not run in it."""
        if not (parts := _ID.fullmatch(session_id)) or parts[2] != cls._MODE:
            raise CannotRun(f"{session_id!r} is not the session_id of a {cls.__name__}")
        if isinstance(known := _of_script.get(session_id), cls):
            return known
        with as_qiskit():
            attached = service.client.attach(int(parts[1]))
            status = attached.job.status()
        found = cls.__new__(cls)
        device = attached._args.get("device", "quantum")
        if device == "quantum":
            jobs = service.jobs(1, session_id=session_id)
            if not jobs:
                raise IBMRuntimeError(f"session {session_id} has no job yet, so its backend is not known")
            device = jobs[0].backend().name
        found._begin(service.backend(device), int(parts[3]), None)
        found._bound = service.backend(device)
        found._bound.held, found.session_id = attached, session_id
        found._own = attached if attached._args.get("renew") and not host.SETTING else None
        found._closed_at = status.ended_at.timestamp() if status.ended_at else None
        return found

    def __enter__(self) -> Self:
        self._tokens.append(entered.set(self))
        return self

    def __exit__(self, *_: object) -> None:
        entered.reset(self._tokens.pop())
        self.close()

    @property
    def service(self) -> "QiskitRuntimeService | None":
        return self._backend.service if isinstance(self._backend, IBMBackend) else None

    def backend(self) -> str:
        return str(self._backend.name)

    def _for_job(self) -> BackendV2:
        if self._closed_at is not None:
            raise IBMRuntimeError(f"the {type(self).__name__.lower()} is closed; open another")
        return self._bound

    def _note(self, job: RuntimeJobV2) -> None:
        if self._own_jobs is not None:
            job._behind = self._own_jobs[-1].circuits.batch if self._own_jobs else None
            self._own_jobs.append(job)

    def _jobs(self) -> list[RuntimeJobV2]:
        if self._own_jobs is None and self.service:
            return self.service.jobs(None, session_id=self.session_id, descending=False)
        return self._own_jobs or []

    @as_qiskit()
    def close(self) -> None:
        """Takes no more jobs. Those that it has go on, and this does not wait for them."""
        if self._closed_at is None:
            if self._own:
                self._own.close()
            self._closed_at = now()

    def cancel(self) -> None:
        """Cancels its unfinished jobs, and closes it."""
        for job in reversed(self._jobs()):
            with suppress(RuntimeInvalidStateError):
                job.cancel()
        self.close()

    def status(self) -> str | None:
        if not (details := self.details()):
            return None
        if details["state"] == "active":
            return f"In progress, {'accepting' if details['accepting_jobs'] else 'not accepting'} new jobs"
        return "Closed" if details["state"] == "closed" else "Pending"

    def usage(self) -> float | None:
        """The seconds for which its jobs had the device. A session's include those between them."""
        for job in self._jobs()[:1]:
            job.usage()  # It raises if the booking counts no time.
        details = self.details()
        return details["usage_time"] if details else None

    def details(self) -> Json | None:
        """Is None on a backend that computes in this process."""
        if not self.session_id:
            return None
        jobs = self._jobs()
        statuses = {job.status() for job in jobs}
        times, present = [time for job in jobs if (time := job._time()).get("began")], now()
        first, last = (times[0]["began"], times[-1]["at"]) if times else (None, None)
        ends = [self._closed_at, first and self._max_time and first + self._max_time]
        closed = min((each for each in ends if each and each <= present), default=None)
        if "RUNNING" in statuses or (closed and "QUEUED" in statuses):
            state = "active"
        else:
            state = (
                "closed"
                if closed
                else "open"
                if not last
                else "active"
                if present < last + self._IDLE_S
                else "inactive"
            )
        return {
            "id": self.session_id,
            "backend_name": self.backend(),
            "mode": self._MODE,
            "state": state,
            "accepting_jobs": not closed,
            "interactive_timeout": self._IDLE_S,
            "max_time": self._max_time or None,
            "started_at": stamp(first),
            "activated_at": stamp(first),
            "last_job_started": stamp(times[-1]["began"] if times else None),
            "last_job_completed": stamp(last),
            "closed_at": stamp(max(closed, last or 0) if closed and state == "closed" else None),
            "usage_time": sum(each["spent"] for each in times) + sum(self._pauses(jobs, times, closed or present)),
        }

    def _pauses(self, jobs: list[RuntimeJobV2], times: list[Json], end: float) -> Iterator[float]:
        """Yields for how long it kept the device after each job."""
        presences = jobs[0].shares[0].batch.session._presences() if times else []
        for time, then in zip(times, [*(each["began"] for each in times[1:]), end], strict=False):
            at = time["at"]
            left = next((until for since, until in presences if since <= at < until), at)
            yield max(min(then, at + self._IDLE_S, time["until"], left) - at, 0)


class Batch(Session):
    """Runs its jobs one after another, and gives the device back as soon as it has none."""

    _MODE, _IDLE_S = "batch", 1

    def _pauses(self, jobs: list[RuntimeJobV2], times: list[Json], end: float) -> Iterator[float]:
        return iter(())
