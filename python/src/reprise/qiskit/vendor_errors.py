"""What a vendor's exception says of the request that raised it. Qiskit leaves that open, and words prove nothing."""

import json
import re
import time
from collections.abc import Callable, Iterator
from contextlib import suppress
from typing import TypeVar

T = TypeVar("T")

# Together well within the 30 s that the kit waits for a check.
_PAUSES_S = (0.1, 0.4, 1.5, 2, 2, 2, 2)
# Vendors and their HTTP libraries have classes of their own, and their packages need not be installed.
_LOST = re.compile("Timeout|Connect|Transport|Network|Protocol|Unavailable|Server")


def patiently(read: Callable[[], T]) -> T:
    """Is for a request that changes nothing. A service fails one now and then, which is no reason to lose work."""
    for pause in _PAUSES_S:
        with suppress(Exception):
            return read()
        time.sleep(pause)
    return read()


def is_lost(error: BaseException) -> bool:
    """Whether a request or its answer went astray, so that the service may have done what was asked."""
    for each in _with_causes(error):
        if status := _http_status(each):
            return status >= 500 or status == 408
        if isinstance(each, OSError | EOFError | json.JSONDecodeError | UnicodeError) or _is_named(each, _LOST):
            return True
    return False


def is_missing(error: BaseException) -> bool:
    return isinstance(error, LookupError) or any(_http_status(each) in (404, 410) for each in _with_causes(error))


def _with_causes(error: BaseException | None) -> Iterator[BaseException]:
    seen = set()
    while error is not None and id(error) not in seen:
        seen.add(id(error))
        yield error
        error = error.__cause__ or error.__context__


def _http_status(error: BaseException) -> int:
    stated = (getattr(each, "status_code", None) for each in (error, getattr(error, "response", None)))
    return next((each for each in stated if isinstance(each, int) and each >= 400), 0)


def _is_named(error: BaseException, words: re.Pattern[str]) -> bool:
    return any(words.search(kind.__name__) for kind in type(error).__mro__)
