"""The client that a script gets from ``connect``."""

from collections.abc import Mapping
from datetime import UTC, datetime
from typing import Any

from .._bookings import _MARK, OwnBookings, is_in_the_way
from .._pickling import Recipe
from .._wire import Json, Seconds
from ..client import Client
from ..errors import DeviceError
from ..job import Job
from ..script import tag as tag_job
from ..session import Session
from ..studies import Array
from . import host
from .jobs import ScriptJob, ScriptTransport
from .sessions import ScriptSession, SessionJob
from .strands import MAIN, POOL, SHARED, entered

# These change nothing in what a session does or who pays for it.
_HARMLESS_OPTIONS = ("name", "tags", "seed", "millicores", "memory_mib")

_bookings: list[ScriptSession] = []
"""Those that any of this process's clients has made."""


class _ScriptBookings(OwnBookings):
    def in_the_way(
        self, device: str, suited: list[str], seconds: Seconds, options: Mapping[str, Any]
    ) -> Session | None:
        for booking in [each for each in _bookings if not each._closed]:
            try:
                window = booking.hold()
            except DeviceError:
                continue
            if window.device not in suited and host.FORMAT >= 3:  # An earlier record has the run in the booking.
                continue
            if is_in_the_way(
                window, booking._args, device, seconds, datetime.fromtimestamp(host.ask("now").answer, UTC)
            ):
                return booking
        return None


class _ScriptArray(Array, ScriptJob):
    def _recipe(self) -> Recipe:
        return _ScriptArray, super()._recipe()[1]


class ScriptClient(Client):
    _job_type, _array_type = ScriptJob, _ScriptArray

    def __init__(self, user: str | None = None) -> None:
        if user not in (None, host.SETTING["job"]["owner"]):
            raise ValueError(f"a script acts for its job's owner; to act for {user}, use `reprise run --as`")
        super().__init__(ScriptTransport())
        self._bookings = _ScriptBookings(self)

    def _recipe(self) -> Recipe:
        return ScriptClient, ()

    def _target(self, device: str) -> dict[str, str]:
        """A pool's workers and their tasks share one look at the device, as their number of sessions varies."""
        strand = host.strand()
        is_workers = host.FORMAT >= 3 and (strand.is_task or strand.name.rpartition("/")[2].startswith(POOL))
        with entered(f"{MAIN}/{SHARED}domain.{host.digest(device).hex()[:16]}" if is_workers else None):
            return super()._target(device)

    def _start_sessions(self, args: Json, options: Mapping[str, Any]) -> list[Session]:
        for name, value in options.items():
            _check_option(name, value)
        if tags := options.get("tags"):
            tag_job(tags)
        targets = args.get("together", [args])
        host.check_fits(args)
        strand = host.strand()
        # Only the first task that a worker takes may open one, so it shifts none of the task's other requests.
        place = (f"{strand.name}/{POOL}open", strand.next("open")) if strand.is_task and host.FORMAT >= 3 else None
        tag = host.ask("open", _identity(args), place, body=args).tag
        job = SessionJob(self._transport, tag, len(targets))
        sessions = [ScriptSession(self._transport, job, args, key, tag) for key in range(len(targets))]
        if args.get(_MARK):
            _bookings.extend(each for each, its in zip(sessions, targets, strict=True) if its["domain"] == "quantum")
        return list(sessions)

    def _attach(self, job: Job, args: Json, position: int | None) -> Session:
        assert isinstance(job, ScriptJob)
        return ScriptSession(self._transport, job, args, position)


def _identity(args: Json) -> Json:
    """Only the choice of devices bears on a session's outcomes. A stated time is often read from the clock."""
    identity: Json = {"devices": [each["device"] for each in args.get("together", [args])]}
    if (host.FORMAT >= 3 or host.SETTING["compares_needs"]) and (needs := (args.get("queue") or {}).get("needs")):
        identity["needs"] = needs
    return identity


def _check_option(name: str, value: object) -> None:
    """A session is part of the script's job, and so has that job's options."""
    if name == "project" and value and value != host.SETTING["job"]["spec"].get("project"):
        raise ValueError(f"one project pays for all of a script's sessions; use `reprise run --project {value}`")
    if name != "project" and name not in _HARMLESS_OPTIONS and value and (name, value) != ("on_fault", "retry"):
        raise ValueError(f"a script's session is part of the script's job, so it cannot have its own {name}")
