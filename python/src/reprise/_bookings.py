"""Finds the caller's own booking of a device, so that other work runs in it and does not queue behind it."""

import json
import threading
from collections.abc import Mapping
from contextlib import suppress
from datetime import UTC, datetime, timedelta
from typing import TYPE_CHECKING, Any

from ._fork import PerProcess
from ._submitting import ids_of
from ._wire import Json, Seconds, in_utc, seconds_of
from .errors import DeviceError, JobEnded
from .session import Session, Window
from .views import Reservation

if TYPE_CHECKING:
    from .client import Client

# Tells a booking's job from any other that holds a window.
_MARK = "takes_own_commands"
_ABOUT_NOW = timedelta(seconds=1)
_PATIENCE_S = 5


def booking_rules(at: datetime | None, expire: Seconds) -> Json:
    """The arguments that make session.star a booking."""
    return {"renew": False, "at": at and in_utc(at).timestamp(), "expire": seconds_of(expire), _MARK: True}


class OwnBookings(PerProcess):
    def __init__(self, client: "Client") -> None:
        self._client = client
        self._sessions: dict[tuple[int, int], Session] = {}
        self._user = ""
        super().__init__()

    def _enter_process(self) -> None:
        self._lock = threading.Lock()

    def in_the_way(
        self, device: str, suited: list[str], seconds: Seconds, options: Mapping[str, Any]
    ) -> Session | None:
        """Returns a booking that is open on a ``suited`` device, or that a window of ``seconds`` would wait for."""
        self._user = self._user or self._client._transport.call("WhoAmI", {})["user"]
        jobs = list(self._client._pages("ListJobs", "jobs", {"owner": self._user, "liveOnly": True}))
        live = {int(job["id"]) for job in jobs}
        with self._lock:
            self._sessions = {place: session for place, session in self._sessions.items() if place[0] in live}
        for job in reversed(jobs):
            spec = job.get("spec", {})
            if _MARK in spec.get("argsJson", "") and _has_options(spec, args := json.loads(spec["argsJson"]), options):
                key = self._key(int(job["id"]), args, device, suited, seconds)
                if key is not None and takes_commands(session := self._session(int(job["id"]), args, key)):
                    return session
        return None

    def _key(self, job: int, args: Json, device: str, suited: list[str], seconds: Seconds) -> int | None:
        """Which of a booking's sessions serves the device, if one does."""
        now = datetime.now(UTC)
        targets = args.get("together", [args])
        for window in self._client.reservations(job=job):
            if window.device not in suited or not is_in_the_way(window, args, device, seconds, now):
                continue
            up = [each.name for each in self._client.devices() if each.name in suited and not each.down]
            if up and window.device not in up:
                continue
            names = [target["device"] for target in targets]
            if window.device in names:
                return names.index(window.device)
            if names.count("quantum") == 1:
                return names.index("quantum")
            # Of several sessions that asked for any device, only the job knows which got this one.
            for key, name in enumerate(names):
                with suppress(TimeoutError, JobEnded, DeviceError):
                    if name == "quantum" and self._session(job, args, key).hold(_PATIENCE_S).device == window.device:
                        return key
        return None

    def _session(self, job: int, args: Json, key: int) -> Session:
        with self._lock:
            known = self._sessions.get((job, key))
            if not known or known._channel.recovery != self._client._transport.recovery:
                self._sessions[job, key] = Session(self._client._transport, self._client.job(job), args, key)
            return self._sessions[job, key]


def _has_options(spec: Json, args: Json, options: Mapping[str, Any]) -> bool:
    """A run in a booking is part of that job, so the job must have what the run states, and no other readers."""
    readers = {"shared_with": "sharedWith", "readable_by": "readableBy"}
    if any(set(options.get(name) or ()) != set(spec.get(field, ())) for name, field in readers.items()):
        return False
    awaited = spec.get("after", ()) if options.get("after_any") or not spec.get("afterAny") else ()
    if not set(ids_of(options.get("after") or ())) <= set(map(int, awaited)):
        return False
    booked = {
        "project": spec.get("project"),
        "group": spec.get("group", ""),
        "on_fault": spec.get("onFault", "retry").removeprefix("ON_FAULT_").lower(),
        "no_freed_time": spec.get("noFreedTime", False),
        "retry_unknown": args.get("retry_unknown", False),
    }
    return all(options.get(name) in (None, value) for name, value in booked.items())


def is_in_the_way(window: Reservation | Window, args: Json, device: str, seconds: Seconds, now: datetime) -> bool:
    if device == "quantum":  # another device may be free
        in_time = window.start <= now + _ABOUT_NOW
    else:
        in_time = args["at"] is None or window.start <= now + timedelta(seconds=seconds_of(seconds))
    return in_time and window.end > now and device in ("quantum", window.device)


def takes_commands(booking: Session) -> bool:
    """A booking that was closed or cancelled a moment ago is still listed. One whose device is down answers late."""
    try:
        with suppress(TimeoutError):
            booking.hold(_PATIENCE_S)
    except (JobEnded, DeviceError):
        return False
    return True
