"""What a script can add to its job's record. Under plain Python, each records nothing and otherwise does the same."""

import functools
import time
from collections.abc import Callable
from typing import ParamSpec, TypeVar, cast

from ._script import host, steps
from ._wire import MAX_PAYLOAD_BYTES, Seconds, decode_payload, encode_json, seconds_of

P = ParamSpec("P")
T = TypeVar("T")

_MAX_NAME_BYTES = 255
# The rest of a message is for the entry that goes with the value.
_MAX_VALUE_BYTES = MAX_PAYLOAD_BYTES // 2


def _plain(value: object) -> object:
    text = encode_json(value, allow_nan=True)
    if (size := len(text.encode())) > _MAX_VALUE_BYTES:
        raise ValueError(f"a value of {size:,} bytes is over the limit of {_MAX_VALUE_BYTES:,}; split it")
    plain = decode_payload({"json": text})
    host.check_fits(plain)
    return plain


def emit(name: str, value: object) -> None:
    """Writes telemetry: a number, a string, a NumPy array, or lists and dicts of those."""
    if not isinstance(name, str) or not 0 < len(name.encode()) <= _MAX_NAME_BYTES or name.startswith("script."):
        raise ValueError(
            f"{name!r} cannot name telemetry; give 1 to 255 bytes of text that do not start with 'script.'"
        )
    value = _plain(value)
    if host.SETTING:
        strand = host.strand()
        host.ask("emit", {name: value}, (f"{strand.name}/emit", strand.next("emit")), name=name, body=value)


def set_result(value: object) -> None:
    """Sets the job's result. By default, that has the last value of each name that the main thread has emitted."""
    value = _plain(value)
    if host.SETTING:
        host.tell("result", body=value)


def now() -> float:
    """Is ``time.time``, but a resume or a rerun gets the recorded time."""
    return float(host.ask("now").answer) if host.SETTING else time.time()


def sleep(seconds: Seconds) -> None:
    """Is ``time.sleep``, but a resume or a rerun passes over one that is in the record."""
    if host.SETTING:
        host.ask("sleep", timeout=seconds_of(seconds))
    else:
        time.sleep(seconds_of(seconds))


def step(function: Callable[P, T]) -> Callable[P, T]:
    """Saves each result of a function, so that a resume skips the call. It should change nothing but by its result."""

    @functools.wraps(function)
    def saved(*args: P.args, **keywords: P.kwargs) -> T:
        return cast(T, steps.run(function, args, keywords))

    return saved if host.SETTING else function
