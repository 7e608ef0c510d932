"""What only operators may do."""

from collections.abc import Mapping, Sequence
from datetime import datetime

from ._replays import result_of
from ._script.host import new_id
from ._shapes import fill
from ._transport import Transport
from ._wire import Json, Seconds, encode_duration, in_utc, seconds_of
from .queueing import Trial

_KINDS = {"SetQuota": "quota", "SetShare": "share", "SetMaintenance": "maintenance", "ControlDevice": "device"}
# The cluster takes its longest length of time for no limit.
_UNLIMITED_S = 1e10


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

    def set_quota(
        self, project: str, allowance: Seconds | None, *, period: Seconds = 0, members: Sequence[str] = ()
    ) -> None:
        """Sets the device time that a project may use in each period, or with no period, in all. None is no limit."""
        allowance = _UNLIMITED_S if allowance is None else allowance
        amounts = {"allowance": encode_duration(allowance), "period": encode_duration(period)}
        self._change("SetQuota", {"quota": {"project": project, "members": members} | amounts})

    def remove_quota(self, project: str) -> None:
        self._change("SetQuota", {"quota": {"project": project}, "remove": True})

    def set_share(self, name: str, share: float | None = None, *, stated: Seconds | None = None) -> None:
        """Sets the weight of a project or researcher in the queue, or how much a researcher may hold at stated times.

        What is left out stays as it is. At first they are 1 and a day.
        """
        self._change(
            "SetShare", {"name": name, "share": share, "stated": None if stated is None else encode_duration(stated)}
        )

    def try_shares(self, shares: Mapping[str, float], *, last: Seconds = 3600) -> Trial:
        """Runs the queue again on the recorded requests, and says whose waits would change. It changes nothing."""
        request = {"shares": dict(shares), "last": encode_duration(last)}
        return fill(Trial, result_of(self._transport, "TryShares", request, "trial"))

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
