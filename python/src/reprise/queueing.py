"""How work waits for a device: what it asks of the queue, its place there, and the shares that order it."""

from collections.abc import Mapping, Sequence
from dataclasses import dataclass
from datetime import datetime, timedelta
from operator import index
from typing import Any, TypedDict

from ._wire import Json, in_utc

# These keep within what ``book`` takes, also when a batch adds its own gates.
_MOST_NAMES, _NAME_BYTES, _YEARS = 128, 128, range(1971, 2097)


class Needs(TypedDict, total=False):
    """What a device must have: so many qubits, all of these gates, and one of these providers."""

    qubits: int
    gates: Sequence[str]
    providers: Sequence[str]


class QueueOptions(TypedDict, total=False):
    """Your own requests go by ``priority``, highest first, then by ``deadline``. Neither passes anyone else's."""

    priority: int
    deadline: datetime
    needs: Needs


def split_options(given: Mapping[str, Any]) -> tuple[Json, Any]:
    """Returns the QueueOptions as arguments of ``book``, and the others. A wrong one would end the session."""
    options = dict(given)
    priority, deadline = index(options.pop("priority", 0)), options.pop("deadline", None)
    if abs(priority) >> 31:
        raise ValueError(f"the priority {priority} is too far from 0; give one of up to 31 bits")
    if not isinstance(deadline, datetime | None):
        raise TypeError(f"a deadline is a datetime, not a {type(deadline).__name__}")
    if deadline and deadline.year not in _YEARS:
        raise ValueError(f"the deadline {deadline} is too far off; leave it out")
    needs = _checked(options.pop("needs", None) or {})
    return {"priority": priority, "deadline": deadline and in_utc(deadline).timestamp(), "needs": needs}, options


def _checked(needs: Mapping[str, Any]) -> Json:
    checked: Json = {}
    for key, value in needs.items():
        if key not in Needs.__optional_keys__:
            raise TypeError(f"{key!r} is not a need; use {', '.join(Needs.__annotations__)}")
        if key == "qubits":
            if index(value) >> 31:
                raise ValueError(f"no device has {value} qubits")
            checked[key] = index(value)
        else:
            checked[key] = sorted(value)
            if isinstance(value, str) or not all(isinstance(name, str) for name in checked[key]):
                raise TypeError(f"the need {key} is {value!r}; give a list of names")
            if len(checked[key]) > _MOST_NAMES or any(len(name.encode()) > _NAME_BYTES for name in checked[key]):
                raise ValueError(f"the need {key} takes up to {_MOST_NAMES} names, of up to {_NAME_BYTES} bytes")
    return checked


@dataclass(frozen=True)
class Ahead:
    """How many requests come first: those of projects and of colleagues with less use for their share, and your own."""

    other_projects: int
    same_project: int
    own: int


@dataclass(frozen=True)
class QueuePlace:
    """Where a job's first request stands, from 1. ``likely_start`` is an estimate, and None if there can be none."""

    place: int
    likely_start: datetime | None
    since: datetime
    ahead: Ahead
    at_quota: bool
    devices_down: bool


@dataclass(frozen=True)
class Share:
    """The use of a project, or if ``researcher`` is set, of one of its members.

    ``due`` and ``used`` are its parts, from 0 to 1, of the shares and of the recent use of those that it competes with.
    ``stated`` is how much time a researcher may hold at stated times, if an operator has set that.
    """

    project: str
    researcher: str | None
    share: float
    due: float
    used: float
    recent_use: timedelta
    waiting: int
    stated: timedelta | None


@dataclass(frozen=True)
class Waits:
    """How long requests waited. Those that were ``unserved`` count until they left, or the trial ended."""

    mean: timedelta
    longest: timedelta
    unserved: int


@dataclass(frozen=True)
class TriedWaits:
    """One researcher's waits, under the recorded shares and under those that were tried."""

    project: str
    researcher: str
    requests: int
    recorded: Waits
    tried: Waits


@dataclass(frozen=True)
class Trial:
    """What other shares would have made of the requests since ``start``. The largest changes come first."""

    start: datetime
    end: datetime
    waits: list[TriedWaits]
