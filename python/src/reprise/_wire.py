"""Converts between Python's values and the API's JSON."""

import base64
import json
import math
import re
import time
from datetime import UTC, datetime, timedelta
from typing import Any

Json = dict[str, Any]
Seconds = float | timedelta

MAX_PAYLOAD_BYTES = 4 << 20

# In a payload, the floats that JSON lacks are these strings, spelt just so. The json module has its own words for them.
_FLOAT_NAMES = {"NaN": r'"\u004eaN"', "Infinity": r'"+\u0049nf"', "-Infinity": r'"-\u0049nf"'}
_STRING_OR_WORD = re.compile(r'"(?:[^"\\]++|\\.)*+"|NaN|-?Infinity')
_LONG_DIGITS = re.compile(r"(?<![0-9])[0-9]{19}")


def encode_json(value: object, *, allow_nan: bool = False) -> str:
    """Encodes a value as programs read it. NumPy's arrays and numbers become plain ones."""
    text = json.dumps(value, separators=(",", ":"), ensure_ascii=False, allow_nan=allow_nan, default=plain)
    if "NaN" in text or "Infinity" in text:
        return _STRING_OR_WORD.sub(lambda found: _FLOAT_NAMES.get(found[0], found[0]), text)
    return text


def plain(value: object) -> object:
    if hasattr(value, "tolist"):
        return value.tolist()
    raise TypeError(f"a {type(value).__name__} cannot be sent; use numbers, strings, lists and dicts")


def parse_json(text: bytes | bytearray) -> Any:
    """Reads a message of the API, and keeps the sign of a float that is minus zero."""
    return json.loads(text, parse_int=lambda whole: -0.0 if whole == "-0" else int(whole))


def encode_payload(value: object) -> dict[str, str]:
    content = value if isinstance(value, bytes) else encode_json(value, allow_nan=True).encode()
    if len(content) > MAX_PAYLOAD_BYTES:
        raise ValueError(f"a message of {len(content)} bytes is over the limit of {MAX_PAYLOAD_BYTES}; split it")
    return {"raw": base64.b64encode(content).decode()} if isinstance(value, bytes) else {"json": content.decode()}


def check_ints(text: str) -> None:
    """Raises OverflowError if JSON has a whole number that no program could read."""

    def check(digits: str) -> None:
        if len(digits) > 20 or not -(2**63) <= int(digits) < 2**63:
            advice = "an int lies between -2^63 and 2^63-1; send it as a string or a float"
            raise OverflowError(f"a message has the number {digits[:40]}, and {advice}")

    if _LONG_DIGITS.search(text):
        json.loads(text, parse_int=check)


def decode_payload(payload: Json | None) -> Any:
    match payload:
        case {"json": text}:
            for word, name in _FLOAT_NAMES.items():
                text = text.replace(name, word)
            return json.loads(text)
        case {"raw": text}:
            return base64.b64decode(text)
    return None


def enum_name(value: str | None, prefix: str) -> str | None:
    return value.removeprefix(prefix).lower() if value else None


def in_utc(moment: datetime) -> datetime:
    if moment.utcoffset() is None:
        raise ValueError(f"{moment} has no time zone; give it a tzinfo, or call .astimezone() for local time")
    return moment.astimezone(UTC)


def parse_time(text: str | None) -> datetime | None:
    return datetime.fromisoformat(text) if text else None


def seconds_of(length: Seconds) -> float:
    seconds = length.total_seconds() if isinstance(length, timedelta) else float(length)
    if not 0 <= seconds < math.inf:
        raise ValueError(f"{length} is not a length of time; give 0 seconds or more")
    return seconds


def encode_duration(length: Seconds) -> str:
    return f"{seconds_of(length):.9f}s"


def parse_duration(text: str | None) -> timedelta:
    return timedelta(seconds=float((text or "0s").removesuffix("s")))


class Deadline:
    """The end of a wait. A timeout of None never ends."""

    def __init__(self, timeout: Seconds | None) -> None:
        self._end = math.inf if timeout is None else time.monotonic() + seconds_of(timeout)

    def remaining(self, at_most: float) -> float:
        return max(0.0, min(at_most, self._end - time.monotonic()))

    def at_least(self, seconds: float) -> "Deadline":
        """Returns this deadline, or if that is later, one that many seconds from now."""
        later = Deadline(seconds)
        return later if later._end > self._end else self

    @property
    def passed(self) -> bool:
        return time.monotonic() >= self._end
