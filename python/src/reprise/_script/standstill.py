"""Stops a script's clocks while a person is at the debugger's prompt, so that no timeout passes meanwhile."""

import mmap
import os
import queue
import struct
import threading
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from functools import cache
from pathlib import Path
from typing import Any

from .hooks import wrap

_LOOK_S = 0.05
_monotonic = time.monotonic
_TIMES = struct.Struct("dd")
with Path(os.environ["REPRISE_SCRIPT_SOCKET"]).with_name("standstill").open("a+b") as _file:
    _file.truncate(_TIMES.size)
    _shared = mmap.mmap(_file.fileno(), _TIMES.size)
    """Has the seconds of all earlier stops, and the start of the present one or 0. All processes share it."""


def _stood(now: float) -> float:
    earlier, since = _TIMES.unpack_from(_shared)
    return float(earlier + (since and max(now - since, 0)))


def has_stood() -> bool:
    return _stood(_monotonic()) > 0


def _now() -> float:
    return (now := _monotonic()) - _stood(now)


@cache
def _slow_the_clocks() -> None:
    """Waits for the first stop, since a step that holds another clock than it did is not the recorded one."""
    for name in "time", "perf_counter":
        wrap(time, name, lambda clock: clock() - _stood(_monotonic()))
    vars(time)["monotonic"] = vars(threading)["_time"] = vars(queue)["time"] = _now


@contextmanager
def standing() -> Iterator[None]:
    _slow_the_clocks()
    _TIMES.pack_into(_shared, 0, _stood(now := _monotonic()), now)
    try:
        yield
    finally:
        _TIMES.pack_into(_shared, 0, _stood(_monotonic()), 0)


def _patiently(attempt: Callable[[float], bool], timeout: float) -> bool:
    end = _now() + timeout
    while not attempt(timeout):
        if (timeout := end - _now()) <= 0:
            return False
        timeout = max(timeout, _LOOK_S)
    return True


class _Waiter:
    """Is the lock on which a condition waits, and so an event, a queue and a future."""

    def __init__(self) -> None:
        self._lock = threading.Lock()

    def __getattr__(self, name: str) -> Any:
        return getattr(self._lock, name)

    def __enter__(self) -> bool:
        return self._lock.acquire()

    def __exit__(self, *_: object) -> None:
        self._lock.release()

    def acquire(self, blocking: bool = True, timeout: float = -1) -> bool:
        if timeout <= 0:
            return self._lock.acquire(blocking, timeout)
        return _patiently(lambda seconds: self._lock.acquire(blocking, seconds), timeout)


def _join(join: Callable[..., None], worker: Any, timeout: float | None = None) -> None:
    def has_ended(seconds: float | None) -> bool:
        join(worker, seconds)
        return not worker.is_alive()

    _patiently(has_ended, timeout) if timeout else has_ended(timeout)


def install() -> None:
    from multiprocessing.process import BaseProcess

    vars(threading)["_allocate_lock"] = _Waiter
    wrap(threading.Thread, "join", _join)
    wrap(BaseProcess, "join", _join)
