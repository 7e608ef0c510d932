"""What only operators may do."""

from collections.abc import Sequence
from datetime import datetime

from ._script.host import new_id
from ._transport import Transport
from ._wire import Json, Seconds, encode_duration, in_utc, seconds_of

_KINDS = {"SetQuota": "quota", "SetMaintenance": "maintenance", "ControlDevice": "device"}


class Admin:
    """Shares out device time, and controls simulated devices. A ``device`` may be a whole provider.

    A change raises ApiError, and does nothing, if another change to the same thing overtakes it.
    """

    def __init__(self, transport: Transport) -> None:
        self._transport = transport

    def _change(self, method: str, request: Json) -> None:
        """Names the version that it replaces, so that a slow attempt cannot undo a later change."""
        version = self._transport.call("GetVersion", {_KINDS[method]: request})["version"]
        self._transport.call(method, request | {"replaces": version})

    def set_quota(self, project: str, allowance: Seconds, *, period: Seconds = 0, members: Sequence[str] = ()) -> None:
        """Sets the device time that a project may book in each period, or with no period, in all."""
        amounts = {"allowance": encode_duration(allowance), "period": encode_duration(period)}
        self._change("SetQuota", {"quota": {"project": project, "members": members} | amounts})

    def remove_quota(self, project: str) -> None:
        self._change("SetQuota", {"quota": {"project": project}, "remove": True})

    def add_maintenance(self, device: str, start: datetime, end: datetime, *, name: str | None = None) -> str:
        """Keeps new bookings off a device, and returns the name by which to undo that."""
        name = name or new_id(4)
        span = {"start": in_utc(start).isoformat(), "end": in_utc(end).isoformat()}
        self._change("SetMaintenance", {"requestId": name, "device": device} | span)
        return name

    def remove_maintenance(self, device: str, name: str) -> None:
        self._change("SetMaintenance", {"requestId": name, "device": device})

    # for_good lets every holder book elsewhere at once. Off, as a short outage would destroy far bookings: set it for
    # a device that will not return. Gain not measured (journal/freed-time.md).
    def fail(self, device: str, seconds: Seconds = 0, *, for_good: bool = False) -> None:
        """Takes a simulated device down for that long, or until it is restored.

        With ``for_good`` every window on it is revoked, however far away, and none is given back.
        """
        outage = {"forMs": round(seconds_of(seconds) * 1000), "forGood": for_good}
        self._change("ControlDevice", {"target": device, "action": "fail"} | outage)

    def restore(self, device: str) -> None:
        self._change("ControlDevice", {"target": device, "action": "restore"})

    def tune(self, device: str, **settings: float) -> None:
        """Changes a simulated device's settings, such as ``readout_error``."""
        self._change("ControlDevice", {"target": device, "action": "set", "settings": settings})
