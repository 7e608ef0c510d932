"""Finds past jobs, and lays them side by side."""

import json
import warnings
from collections.abc import Iterator, Mapping, Sequence
from dataclasses import dataclass, field
from datetime import date, datetime, time, timedelta
from typing import TYPE_CHECKING, Any, TypedDict, overload

from . import _display
from ._amending import Tags, texts_of
from ._transport import Transport
from ._wire import Json, decode_payload, encode_json
from .records import DERIVING_S
from .views import Status

if TYPE_CHECKING:
    import pandas

_PAGE = 1000
_METRIC_JOBS = 10_000
# A dict with more keys than this over all runs, such as counts, stays in one column.
_MOST_KEYS = 64
_SHOWN_RUNS, _SHOWN_COLUMNS = 20, 24

When = datetime | date | timedelta | str


class Filters(TypedDict, total=False):
    """Each keeps the jobs that have this value. A bare tag stands for any value, and a list of states for any of them.

    ``since`` and ``until`` bound the submission. They take a date, a time, or an age such as ``"30d"``.
    """

    tags: Tags
    args: Mapping[str, object]
    name: str
    state: str | Sequence[str]
    owner: str
    project: str
    device: str
    fault: int
    since: When
    until: When


@dataclass(frozen=True)
class DeviceUse:
    """A device from which a job has had results, and the settings that it reported for them, if any."""

    device: str
    settings: Any = field(hash=False)


@dataclass(frozen=True)
class Run(Status):
    """A job that was found. A script's ``args`` are its options by name, and its other arguments by position."""

    args: dict[str, Any] = field(default_factory=dict, hash=False)
    uses: tuple[DeviceUse, ...] = field(default=(), repr=False)


class Runs(Sequence[Run]):
    """The jobs that ``Client.runs`` has found, newest first."""

    def __init__(self, transport: Transport, runs: list[Run]) -> None:
        self._transport, self._runs = transport, runs

    def __len__(self) -> int:
        return len(self._runs)

    @overload
    def __getitem__(self, index: int) -> Run: ...
    @overload
    def __getitem__(self, index: slice) -> "Runs": ...
    def __getitem__(self, index: int | slice) -> "Run | Runs":
        return Runs(self._transport, self._runs[index]) if isinstance(index, slice) else self._runs[index]

    def __repr__(self) -> str:
        return f"<{len(self):,} runs>"

    def _repr_html_(self) -> str:
        shown = self[:_SHOWN_RUNS]
        filled = [each for each in shown.columns().items() if any(value not in (None, ()) for value in each[1])]
        caption = f"{len(self):,} runs" + (f", of which these are the first {len(shown)}" if self[len(shown) :] else "")
        return _display.columns(caption, dict(filled[:_SHOWN_COLUMNS]))

    def columns(self) -> dict[str, list[Any]]:
        """Returns a list for each field, such as ``args.r``, with None where a run lacks it.

        Where a run has had several devices, or several values of a setting, it has a tuple of them.
        """
        found: dict[str, list[Any]] = {"job": [run.id for run in self]}
        for name in ("name", "owner", "project", "state", "reason", "submitted_at", "ended_at", "faults", "mismatch"):
            found[name.removesuffix("_at")] = [getattr(run, name) for run in self]
        found["state"] = [str(state) for state in found["state"]]
        for name in ("tags", "args", "result"):
            found |= _spread(name, [[getattr(run, name)] for run in self])
        found |= _spread("device", [list(run.devices) for run in self])
        found |= _spread("settings", [[use.settings for use in run.uses] for run in self])
        if any(omitted := [run.devices_omitted for run in self]):
            found["devices_omitted"] = omitted
        return found

    def to_pandas(self) -> "pandas.DataFrame":
        """Returns :meth:`columns` with a row for each job. Needs pandas."""
        import pandas

        # Beside a gap, pandas would round a long integer to a float.
        series = {
            name: pandas.Series(values, dtype=object if any(map(_is_long, values)) else None)
            for name, values in self.columns().items()
        }
        return pandas.DataFrame(series).set_index("job")

    def metric(self, name: str) -> "pandas.DataFrame":
        """Returns a row for each number that the runs have emitted under a name. Needs pandas.

        The columns are ``job``, ``step``, ``seconds`` since the job's submission, and ``value``.
        """
        import pandas

        table: dict[str, list[float]] = {"job": [], "step": [], "seconds": [], "value": []}
        for start in range(0, len(self), _METRIC_JOBS):
            for job, (seconds, values) in self[start : start + _METRIC_JOBS]._series(name).items():
                table["job"] += [job] * len(values)
                table["step"] += range(len(values))
                table["seconds"] += seconds
                table["value"] += values
        return pandas.DataFrame(table).astype({"job": int, "step": int, "seconds": float, "value": float})

    def _series(self, name: str) -> dict[int, tuple[list[float], list[float]]]:
        series: dict[int, tuple[list[float], list[float]]] = {run.id: ([], []) for run in self}
        request, expired = {"jobs": list(series), "name": name}, set[int]()
        for piece in self._transport.stream("ReadMetric", lambda: request, DERIVING_S, resumes=False):
            if piece.get("expired"):
                expired.add(int(piece["job"]))
            # After a failover the offsets start again.
            for numbers, key in zip(series[int(piece["job"])], ("seconds", "values"), strict=True):
                numbers[int(piece.get("offset", 0)) :] = map(float, piece.get(key, ()))
        if expired:
            text = f"{len(expired)} of the jobs have expired, such as job {min(expired)}, so their numbers are left out"
            warnings.warn(text, stacklevel=3)
        return series


def _is_long(value: object) -> bool:
    return isinstance(value, int) and abs(value) > 1 << 53


def _spread(name: str, cells: list[list[Any]]) -> dict[str, list[Any]]:
    """Makes columns of each run's values of a field, and of the fields under it."""
    keys = dict.fromkeys(key for cell in cells for value in cell if isinstance(value, dict) for key in value)
    found, spreads = {}, len(keys) <= _MOST_KEYS or name == "tags"
    own = [_one([value for value in cell if not (spreads and isinstance(value, dict))]) for cell in cells]
    if name == "device" or any(value is not None for value in own):
        found[name] = own
    for key in keys if spreads else ():
        inner = [[value[key] for value in cell if isinstance(value, dict) and key in value] for cell in cells]
        found |= _spread(f"{name}.{key}", inner)
    return found


def _one(values: list[Any]) -> Any:
    different = [value for n, value in enumerate(values) if value not in values[:n]]
    return different[0] if len(different) == 1 else tuple(different) or None


def _time(when: When) -> str:
    """One that names no zone is local. The cluster works out an age, so that a script asks the same when it resumes."""
    if isinstance(when, timedelta):
        return f"-{abs(when.total_seconds()):f}s"
    if isinstance(when, str):
        try:
            when = datetime.fromisoformat(when)
        except ValueError:
            return str(when)
    return (when if isinstance(when, datetime) else datetime.combine(when, time())).astimezone().isoformat()


def _conditions(filters: Filters) -> Iterator[str]:
    def compared(name: str, value: object, operator: str = "=") -> str:
        if (text := encode_json(value)).startswith(("[", "{")):
            raise TypeError(f"{name} can only be compared with a number or a text; name its members, as in {name}.0")
        return f"{encode_json(name)} {operator} {text}"

    given: dict[str, Any] = dict(filters)
    for name, value in given.items():
        if name not in Filters.__optional_keys__:
            raise TypeError(f"{name} is not a filter; use {', '.join(Filters.__annotations__)}, or a condition")
        if value is None:
            continue
        if name == "tags" and not isinstance(value, Mapping):
            yield from (encode_json(f"tags.{tag}") for tag in texts_of(value))
        elif name == "tags":
            yield from (compared(f"tags.{tag}", str(text)) for tag, text in value.items())
        elif name == "args":
            yield from (compared(f"args.{key}", each) for key, each in value.items())
        elif name in ("since", "until"):
            yield compared("submitted", _time(value), ">=" if name == "since" else "<")
        elif name == "state" and not isinstance(value, str):
            yield " or ".join(compared(name, each) for each in value) or "id = 0"
        else:
            yield compared(name, value)


def find_runs(transport: Transport, where: str, filters: Filters, limit: int | None) -> Runs:
    request: Json = {"where": [where, *_conditions(filters)], "details": True, "before": 0}
    runs: list[Run] = []
    while request["before"] is not None and (limit is None or len(runs) < limit):
        page = transport.call(
            "ListJobs", request | {"limit": _PAGE if limit is None else min(limit - len(runs), _PAGE)}
        )
        settings = {key: _settings(text) for key, text in page.get("settings", {}).items()}
        for job in page.get("jobs", ()):
            uses = tuple(
                DeviceUse(use["device"], settings.get(use.get("settingsId"))) for use in job.get("devices", ())
            )
            if job.get("argsOmitted") or job.get("resultOmitted"):
                job = transport.call("GetJob", {"job": job["id"]})["job"]
            args = page.get("scriptArgs", {}).get(job["id"]) or job.get("spec", {}).get("argsJson") or "{}"
            runs.append(Run(**vars(Status._parse(job)), args=decode_payload({"json": args}), uses=uses))
        request["before"] = page.get("nextBefore")
    return Runs(transport, runs)


def _settings(text: str) -> Any:
    """A provider may have reported something that is not JSON."""
    try:
        return json.loads(text)
    except ValueError:
        return text
