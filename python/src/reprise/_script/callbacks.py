"""Runs the callbacks of a pool's tasks in the recorded order, since what they append or sum depends on it."""

import threading
import time
from collections.abc import Callable
from typing import Any

from . import company, host
from .hooks import wrap
from .strands import entered, here

_Call = Callable[..., Any]
# A changed program may never submit the task whose callback the record has next.
_PATIENCE_S = 30
# Where Python lets callbacks overlap, the next begins beside one that takes longer, and may be waiting for it.
_TURN_S = 0.5


class _Turns:
    """Has the callbacks that one strand adds in one pool, and those that these add."""

    def __init__(self, name: str, *, is_serial: bool) -> None:
        self._name, self._position = name, 0
        self._is_serial, self._is_busy = is_serial, False
        self._lock = threading.Condition()
        self._coming: set[str] = set()
        self._ready: dict[str, Callable[[], object]] = {}
        self._attended: set[str] = set()
        """Has those that wait in the threads in which Python would call them."""
        self._is_open, self._follows_record, self._turn_ends = True, True, 0.0
        self._timer: threading.Timer | None = None

    def expect(self, name: str) -> None:
        with self._lock:
            self._coming.add(name)

    def arrive(self, name: str, callback: Callable[[], object], *, is_awaited: bool = False) -> None:
        """Unless it is awaited, a callback that comes before its turn is left to another thread."""
        with self._lock:
            self._coming.discard(name)
            self._ready[name] = callback
            self._attended.add(name)
        self._serve(name, is_awaited=is_awaited)

    def close(self) -> None:
        """The pool takes no more tasks."""
        self._is_open = False
        self._serve()

    def _give_up(self, name: str) -> None:
        with self._lock:
            self._follows_record = self._follows_record and name in self._coming
            self._timer = None
        self._serve()

    def _next(self, own: str) -> str | None:
        place = self._name, self._position
        free = own if own in self._ready else next(each for each in self._ready if each not in self._attended)
        name: str | None = host.ask("order", None, place).answer
        if self._timer:
            self._timer.cancel()
        if name is None:
            host.ask("order", None, place, body=(name := free))
        elif name in self._coming and self._follows_record:
            return None
        elif name not in self._ready and self._is_open and self._follows_record:
            self._timer = threading.Timer(_PATIENCE_S, self._give_up, [name])
            self._timer.daemon, outer, here.strand = True, here.strand, None  # Only some starts have this thread.
            self._timer.start()
            here.strand = outer
            return None
        return name if name in self._ready else free

    def _await_turn(self, own: str, is_awaited: bool) -> str | None:
        self._lock.notify_all()
        while own in self._ready or not self._ready.keys() <= self._attended:
            if self._is_busy and (own not in self._ready or _serving.turns is self):
                break  # The busy thread serves the rest.
            if (rest := self._turn_ends - time.monotonic()) > 0:
                self._lock.wait(rest)
            elif self._is_busy and not is_awaited:
                self._lock.wait()
            elif (name := self._next(own)) and (name == own or not (self._is_busy or name in self._attended)):
                self._attended.discard(name)
                self._position += 1
                return name
            elif is_awaited and own in self._ready:
                self._lock.wait()
            else:
                break
        self._attended.discard(own)
        return None

    def _serve(self, own: str = "", *, is_awaited: bool = False) -> None:
        while True:
            with self._lock:
                if (name := self._await_turn(own, is_awaited)) is None:
                    return
                callback = self._ready.pop(name)
                if occupies := self._is_serial and not (is_awaited and name == own):
                    self._is_busy = True
                self._turn_ends = ends = time.monotonic() + _TURN_S
            outer, _serving.turns = _serving.turns, self
            try:
                with entered(name):
                    callback()
            finally:
                _serving.turns = outer
                with self._lock:
                    self._is_busy &= not occupies
                    self._turn_ends = 0 if self._turn_ends == ends else self._turn_ends
                    self._lock.notify_all()


class _Serving(threading.local):
    turns: _Turns | None = None


_serving = _Serving()


class _PoolsTurns(dict[str, _Turns]):
    def __init__(self, pool: Any) -> None:
        self.is_serial = not (hasattr(pool, "_threads") and pool._max_workers > 1)
        """Says that one thread calls all its callbacks, as in any pool but a ThreadPoolExecutor."""


def _turns_of(all_of_pool: _PoolsTurns) -> _Turns:
    if _serving.turns and _serving.turns in all_of_pool.copy().values():
        return _serving.turns
    strand = host.strand()
    if strand.name not in all_of_pool:
        all_of_pool[strand.name] = _Turns(strand.child("order:"), is_serial=all_of_pool.is_serial)
    return all_of_pool[strand.name]


def turns_in(pool: object) -> _PoolsTurns:
    return vars(pool).setdefault("_turns", _PoolsTurns(pool))  # type: ignore[no-any-return]


def close(closing: _Call, pool: object, *args: Any, **keywords: Any) -> Any:
    for turns in turns_in(pool).copy().values():
        turns.close()
    return closing(pool, *args, **keywords)


def _add_to_future(add: _Call, future: Any, fn: _Call) -> None:
    company.has_callbacks = True
    if not here.strand or host.FORMAT < 3 or not hasattr(future, "_turns"):
        add(future, fn)
        return
    turns, name = _turns_of(future._turns), f"{future._strand}/callback:.{next(future._callbacks)}"
    if (is_done := host.ask("order", None, place := (f"{name}/done:", 0)).answer) is None:
        host.ask("order", None, place, body=(is_done := future.done()))
    if is_done:
        finished = threading.Event()
        add(future, lambda _: finished.set())
        is_done = finished.wait(_PATIENCE_S)
    if is_done and _serving.turns is turns:  # It is a part of the callback that adds it.
        with entered(name):
            add(future, fn)
        return
    turns.expect(name)
    # By then the future is done, so it calls back at once, and reports an exception in its own way.
    add(future, lambda _: turns.arrive(name, lambda: add(future, fn), is_awaited=is_done))


def change_futures(module: Any) -> None:
    wrap(module.Future, "add_done_callback", _add_to_future)


def _make_result(make: _Call, result: Any, pool: Any, callback: object, error_callback: object) -> None:
    make(result, pool, callback, error_callback)
    company.has_callbacks |= bool(callback or error_callback)
    if not here.strand or host.FORMAT < 3 or not (callback or error_callback):
        return
    turns, name = _turns_of(turns_in(pool)), here.strand.child("callback:")
    turns.expect(name)

    def deliver(take: _Call, *outcome: Any) -> None:
        if getattr(result, "_number_left", 1) > 1:  # A map calls back after its last chunk.
            take(*outcome)
        else:
            turns.arrive(name, lambda: take(*outcome))

    wrap(result, "_set", deliver)


def change_pool(module: Any) -> None:
    wrap(module.ApplyResult, "__init__", _make_result)
    wrap(module.Pool, "close", close)
