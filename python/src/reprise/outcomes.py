"""Puts outcomes together from a session's replies, which session.star and sweeps.star list."""

import json
import math
import os
from bisect import bisect_left
from collections import Counter
from collections.abc import Iterable, Iterator, Sequence
from contextlib import suppress
from dataclasses import dataclass, field
from itertools import chain, groupby
from typing import Any

from . import _display
from ._channel import Refusable
from ._wire import Json
from .errors import DeviceError
from .packed import PackedShots


@dataclass(frozen=True)
class Outcome:
    """What became of one command. ``shots`` has each shot in the device's order, if they were streamed.

    A shot is its bits or its phases, or a dict if the device says more of it. A device may report no single shots.
    ``noisy`` says that the device distrusts some of it, and ``noisy_shots`` gives the positions of such shots.
    ``settings`` are what the device reported of itself, such as its calibration. If they changed while a command
    ran, ``later_settings`` has those that followed.

    A sweep has an outcome for each of its ``rows``. If it failed, those are the ones that finished, from the first on.
    If they ran on several devices, ``device`` names each, with commas.
    """

    value: Any
    error: str | None
    device: str | None
    noisy: bool
    label: Any
    shots: Sequence[Any] = field(repr=False)
    noisy_shots: list[int] = field(default_factory=list, repr=False)
    settings: Any = field(default=None, repr=False)
    later_settings: list[Any] = field(default_factory=list, repr=False)
    rows: list["Outcome"] = field(default_factory=list, repr=False)

    def _repr_html_(self) -> str:
        caption = f"Outcome from {self.device or 'no device'}" + (", marked noisy" if self.noisy else "")
        with suppress(DeviceError, TypeError, AttributeError):  # It has no counts, or they are not numbers.
            return _display.bars(caption, self.counts)
        fields = {"error": self.error, "value": self.value, "label": self.label, "rows": len(self.rows) or None}
        return _display.details(caption, fields | {"shots": len(self.shots) or None})

    @property
    def ok(self) -> bool:
        return self.error is None

    @property
    def counts(self) -> dict[str, int]:
        """A circuit's counts, in Qiskit's bit order. Raises DeviceError if it failed."""
        if self.error is not None:
            raise DeviceError("the command failed", self.error)
        if self.rows:
            raise TypeError("a sweep has counts for each row; read them from its rows")
        if isinstance(self.shots, PackedShots):
            return self.shots.counts()
        if not isinstance(self.value, dict) or self.value.get("counts") is None:
            raise DeviceError("the command has no counts", f"device_error: {self.device} gave none; see its value")
        counts: dict[str, int] = self.value["counts"]
        return counts


class _Answers:
    """The replies to one request. Adding the latest again changes nothing, wherever its first try was interrupted."""

    def __init__(self, total: int | None = None) -> None:
        self.total, self.pid = total, os.getpid()
        self.outcomes: dict[int, Outcome] = {}
        self.hold: Json | None = None
        self.about: Json | None = None
        """What a timed batch said of itself."""
        self.times: dict[int, Json] = {}
        """For each outcome of a timed batch, the time that the batch had had by then."""
        self.posted: Refusable | None = None
        """The request, if the job may yet reject it."""
        self._shots: dict[int, list[Any]] = {}
        self._noisy: dict[int, list[int]] = {}
        self._parts: dict[int, dict[int, Json]] = {}
        self._settings: dict[str, Any] = {}
        self._rows: dict[int, dict[int, Json]] = {}
        self._labels: dict[int, Any] = {}
        self._replies: float = math.inf

    @property
    def complete(self) -> bool:
        return self.hold is not None or len(self.outcomes) == self.total

    def note(self, receipt: Json) -> None:
        self.total, self.about = self.total or receipt.get("total"), self.about or receipt.get("about")

    def add(self, number: int, body: Json) -> None:
        if (index := body.get("index")) is None:
            self.hold = body
        elif "row" in body:
            self._rows.setdefault(index, {})[number] = body
        elif "shots" in body:
            # A command that moves to another device starts from shot 0.
            if body["from"] == 0:
                self._parts.pop(index, None)
            if body["from"] <= len(shots := self._shots.setdefault(index, [])):
                shots[body["from"] :] = body["shots"]
            noisy = self._noisy.setdefault(index, [])
            noisy[bisect_left(noisy, body["from"]) :] = body.get("noisy", ())
        elif "settings" in body:
            self._settings[body["id"]] = _parsed(body["settings"])
        elif "part" in body:
            self._parts.setdefault(index, {})[number] = body["part"]
        elif "total" not in body:
            self._labels[index] = body["label"]
        elif index not in self.outcomes:
            self.total = body["total"]
            if time := body.get("time"):
                self.times[index], self.about = time, self.about or time.get("about")
            self.outcomes[index] = self._outcome(index, body)
            for ahead in self._shots, self._noisy, self._parts:
                ahead.pop(index, None)

    def _outcome(self, index: int, body: Json) -> Outcome:
        shots, parts = self._shots.get(index, []), self._parts.get(index, {})
        rows = list(self._joined(self._rows.get(index, {}).values()))
        error, came = body["error"], {"rows": len(rows), "parts": len(parts), "shots": len(shots)}
        for what, sent in body.get("after", {}).items():
            if not error and came[what] < sent:
                error = f"incomplete: only {came[what]} of its {sent} {what} have come; read it again with Client.batch"
        origin = {"device": body.get("device"), **self._under(body.get("under", ()))}
        return Outcome(
            value=_whole(body.get("value"), parts.values(), shots),
            error=error,
            label=body["label"],
            shots=shots,
            noisy_shots=self._noisy.get(index, []),
            rows=rows,
            **((provenance(rows) if rows else origin) | {"noisy": body.get("noisy", False)}),
        )

    def share_rows(self, later: "_Answers", replies: int) -> None:
        """Takes the rows that were among the first so many replies of other answers."""
        self._rows, self._labels, self._settings, self._replies = later._rows, later._labels, later._settings, replies

    def begun(self) -> dict[int, Outcome]:
        """Each sweep that has finished a row, as if it had been cut off there."""
        sweeps = {}
        for index, numbered in sorted(self._rows.copy().items()):
            pieces = [piece for number, piece in numbered.copy().items() if number < self._replies]
            if rows := list(self._joined(pieces)):
                sweeps[index] = Outcome(None, "it has not finished", None, False, self._labels[index], [], rows=rows)
        return sweeps

    def _under(self, ids: Iterable[str]) -> Json:
        return _first_and_later([self._settings.get(each) for each in dict.fromkeys(ids)])

    def _joined(self, replies: Iterable[Json]) -> Iterator[Outcome]:
        """Yields the rows that are whole, up to any gap. One that moves to another device starts from shot 0."""
        pieces: list[Json] = []
        row = 0
        for reply in replies:
            if "from" not in reply:
                pieces = []
            if reply["row"] != row or ("from" in reply and not _goes_on(pieces, reply["from"])):
                return
            pieces.append(reply)
            if "more" not in reply:
                row += 1
                value = _row_value([piece["part"] for piece in pieces])
                shots = PackedShots(value["packed"], value["registers"]) if "packed" in value else []
                noisy, under = any("noisy" in piece for piece in pieces), chain(*(piece["under"] for piece in pieces))
                yield Outcome(value, None, reply["device"], noisy, None, shots, **self._under(under))


def _goes_on(pieces: list[Json], shot: int) -> bool:
    """A session of an earlier release says only that there is more."""
    return bool(pieces) and "more" in pieces[-1] and pieces[-1].get("to", shot) == shot


def _first_and_later(settings: Sequence[Any]) -> Json:
    return {"settings": settings[0] if settings else None, "later_settings": list(settings[1:])}


def provenance(outcomes: Sequence[Outcome]) -> Json:
    """Where and how outcomes were made, under an Outcome's names. Several devices are named with commas."""
    reported = (each for outcome in outcomes for each in (outcome.settings, *outcome.later_settings))
    names = (name for outcome in outcomes if outcome.device for name in outcome.device.split(", "))
    return {
        "device": ", ".join(dict.fromkeys(names)) or None,
        **_first_and_later([each for each, _ in groupby(reported)]),
        "noisy": any(outcome.noisy for outcome in outcomes),
    }


def _row_value(parts: list[Json]) -> Json:
    """Joins the pieces of a row. It has shots or counts only if every piece has, but for those that kept no shot."""
    value: Json = {}
    kept = [part for part in parts if "packed" in part or any(part.get("counts", {}).values())]
    if kept and all("packed" in part and part["registers"] == kept[0]["registers"] for part in kept):
        value = {"registers": kept[0]["registers"], "packed": "".join(part["packed"] for part in kept)}
    elif all("counts" in part for part in parts):
        counted = [{"counts": part["counts"]} for part in parts]
        value = counted[0] if len(parts) == 1 else _whole(None, counted, [])
    if extra := [part["extra"] for part in parts if "extra" in part]:
        value["extra"] = extra
    return value


def _parsed(settings: str) -> Any:
    """An agent that is not built on a kit may report any text."""
    try:
        return json.loads(settings)
    except (ValueError, RecursionError):
        return settings


def _whole(value: Any, parts: Iterable[Json], shots: list[Any]) -> Any:
    """Puts back into a value what came ahead of it."""
    ahead: Json = {}
    for key, some in chain.from_iterable(part.items() for part in parts):
        if isinstance(some, list):
            ahead.setdefault(key, []).extend(some)
        else:
            sums = ahead.setdefault(key, {})
            sums.update({name: sums[name] + count if name in sums else count for name, count in some.items()})
    if value is not None and not isinstance(value, dict):
        return value
    if "counts" not in ahead and (value or {}).get("counts") is None and (bits := bits_of(shots)):
        ahead["counts"] = Counter(bits)
    if isinstance(ahead.get("counts"), dict):
        ahead["counts"] = dict(sorted(ahead["counts"].items()))
    return (value or {}) | ahead if ahead else value


def bits_of(shots: Sequence[Any]) -> list[str]:
    """The bits of each shot, or nothing unless all have some."""
    bits: list[Any] = [shot.get("bits") if isinstance(shot, dict) else shot for shot in shots]
    return bits if all(isinstance(each, str) for each in bits) else []
