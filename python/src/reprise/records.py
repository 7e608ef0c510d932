"""Reads a job's verified records."""

import re
from collections.abc import Iterator, Sequence
from dataclasses import dataclass
from datetime import datetime
from functools import cache
from typing import Any

from ._line import JobLine
from ._transport import Transport
from ._wire import Deadline, Json, decode_payload

# A node that derives records again may be silent for this long.
DERIVING_S = 3.0

# JSON carries 64-bit numbers as text.
_INTEGERS = frozenset(
    {"address", "cell", "command", "end", "epoch", "fault", "fingerprint", "id", "job", "number", "parent"}
    | {"process", "reservation", "sender", "start", "supervisor", "tag", "ints", "fromJob", "fromCommand"}
)
_PAYLOADS = frozenset({"payload", "request", "result", "settings", "value"})
_ENUMS = frozenset({"action", "domain", "error", "kind", "reason", "state"})
_ENUM_VALUE = re.compile(r"(?:MESSAGE_KIND|JOB_STATE|ACTION|DOMAIN|KIND|REASON)_([A-Z_]+)")


@dataclass(frozen=True)
class Record:
    """One thing that a job did.

    ``kind`` and the keys of ``fields`` are the names in record.proto. As there, a field that is 0,
    false or empty is left out. Enums are in lower case, and payloads are decoded.
    """

    epoch: int
    time: datetime
    part: int
    kind: str
    fields: dict[str, Any]


class LogReader:
    """Reads a job's blocks once each and in order, however often the stream breaks."""

    def __init__(self, transport: Transport | JobLine, job: int, kinds: Sequence[str]) -> None:
        self._transport = transport
        self._query = {"job": job, "kinds": list(kinds)}
        self.through_epoch = 0
        """Everything up to and including this epoch has been read."""

    def blocks(
        self,
        through_epoch: int = 0,
        follow: bool = False,
        deadline: Deadline | None = None,
        takes_s: float = DERIVING_S,
    ) -> Iterator[Json]:
        """Reads on to an epoch; with 0, to the latest verified one, or with ``follow``, to the job's end."""
        # A stream can break inside an epoch, but resumes only at an epoch's start. `read` counts the
        # records yielded from the epoch `start`, and `repeats` those that a new stream has yet to repeat.
        start, read, repeats = self.through_epoch + 1, 0, 0

        def request() -> Json:
            nonlocal repeats
            repeats = read
            return self._query | {"fromEpoch": start, "throughEpoch": through_epoch, "follow": follow}

        if 0 < through_epoch < start:
            return
        for response in self._transport.stream("Logs", request, takes_s, deadline=deadline):
            for block in response.get("blocks", ()):
                if int(block["epoch"]) > start:
                    start, read, repeats = int(block["epoch"]), 0, 0
                fresh = block["records"][repeats:]
                repeats -= len(block["records"]) - len(fresh)
                read += len(fresh)
                yield block | {"records": fresh}
            complete = int(response.get("throughEpoch", 0))
            if complete >= start:
                start, read, repeats = complete + 1, 0, 0
            self.through_epoch = max(self.through_epoch, complete)
            if 0 < through_epoch <= complete:
                return


def records_of(block: Json) -> Iterator[Record]:
    epoch, time, part = int(block["epoch"]), datetime.fromisoformat(block["time"]), block.get("part", 0)
    for record in block["records"]:
        for kind, fields in record.items():
            yield Record(epoch, time, part, kind, _fields(fields))


def _fields(message: Json) -> dict[str, Any]:
    return {_snake(key): _plain(key, value) for key, value in message.items()}


@cache
def _snake(name: str) -> str:
    return re.sub("[A-Z]", lambda letter: "_" + letter[0].lower(), name)


def _plain(key: str, value: Any) -> Any:
    if isinstance(value, list):
        return [_plain(key, element) for element in value]
    if key in _PAYLOADS:
        return decode_payload(value)
    if key in _INTEGERS:
        return int(value)
    if key == "author":
        return _fields(value)
    if key == "floats":
        return float(value)
    if key in _ENUMS and (name := _ENUM_VALUE.fullmatch(value)):
        return name[1].lower()
    return value
