"""Gives each of a script's threads the items of a ``queue.Queue`` that it took before, so that it asks for the same."""

import itertools
import os
import queue
import sys
import threading
import time
from collections import Counter, deque
from collections.abc import Callable
from typing import Any
from weakref import WeakKeyDictionary

from . import host
from .hooks import wrap
from .strands import MAIN, here, running

_Call = Callable[..., Any]
# A queue that gives out so many items between two requests is followed no further.
_MAX_UNLOGGED = 10_000
# The record is dropped if a strand that it needs is not running for so long. One that runs also gets two of its gaps.
_ABSENT_S, _PATIENCE_S, _POLL_S = 5.0, 60.0, 0.05


class _Takes:
    """An item is named after the strand that put it. The queue's mutex guards all of this."""

    def __init__(self, name: str) -> None:
        self.name, self.logged_at = name, time.monotonic()
        self.items: deque[str] = deque()
        self.puts: Counter[str] = Counter()
        self.takers: dict[str, str] = {}
        """Has the strand that is yet to take each recorded item."""
        self.patience = _PATIENCE_S
        for self.logged in itertools.count():
            if (answer := host.ask("order", None, (name, self.logged)).answer) is None:
                break
            self.patience = max(self.patience, _PATIENCE_S + 2 * answer["seconds"])
            for item, taker in answer["takes"]:
                self.takers.pop(item, None)
                self.takers[item] = taker
        self.due: dict[str, deque[str]] = {}
        for item, taker in self.takers.items():
            self.due.setdefault(taker, deque()).append(item)

    def drop_record(self) -> None:
        self.takers.clear()
        self.due.clear()

    def next_for(self, strand: str) -> tuple[int | None, str]:
        """Returns the place of the item that a strand may take, or else any strand that it waits for."""
        if not (due := self.due.get(strand)):
            first = self.items and self.takers.get(self.items[0])
            return (None, first or "") if first or not self.items else (0, "")
        putter = _putter(due[0])
        for n, item in enumerate(self.items):
            if item == due[0]:
                return n, ""
            if item.startswith(putter + "/") and due[0] in self.items:
                self.drop_record()  # The later item may say that its putter's threads have ended.
                return 0, ""
        return None, putter if self.items else ""


_followed: WeakKeyDictionary[Any, _Takes] = WeakKeyDictionary()
_unlogged: deque[tuple[_Takes, str, str]] = deque()
_logging = threading.RLock()


def _putter(item: str) -> str:
    return item.rpartition("#")[0]


def _strand() -> str:
    return here.strand.name if here.strand else ""


def _takes_of(fifo: Any) -> _Takes | None:
    """Is None too once the script has reached into the queue. The caller has its mutex."""
    takes = _followed.get(fifo) if type(fifo) is queue.Queue else None
    if takes and len(takes.items) != len(fifo.queue):
        takes.drop_record()
        del _followed[fifo]
        return None
    return takes


def _make(make: _Call, fifo: Any, *args: Any, **keywords: Any) -> None:
    make(fifo, *args, **keywords)
    if type(fifo) is queue.Queue and here.strand and host.is_own(sys._getframe(2).f_code.co_filename):
        _followed[fifo] = _Takes(here.strand.child("queue:"))


def _add(add: _Call, fifo: Any, value: object) -> None:
    if takes := _takes_of(fifo):
        takes.puts[strand := _strand()] += 1
        takes.items.append(f"{strand}#{takes.puts[strand]}")
        if takes.takers:
            fifo.not_empty.notify_all()
    add(fifo, value)


def _remove(remove: _Call, fifo: Any) -> Any:
    if (takes := _takes_of(fifo)) and len(_unlogged) < _MAX_UNLOGGED:
        _unlogged.append((takes, takes.items.popleft(), _strand()))
    elif takes:
        takes.drop_record()
        del _followed[fifo]
    return remove(fifo)


def _await(fifo: Any, takes: _Takes, deadline: float) -> int | None:
    """Returns the place of the caller's item. It finds none only once the queue is empty, or the record is over."""
    strand, since, left = _strand(), time.monotonic(), len(takes.takers)
    while _takes_of(fifo) and takes.takers:
        (place, awaited), now = takes.next_for(strand), time.monotonic()
        if place is not None or (now >= deadline and not awaited):
            return place
        if not awaited or left != len(takes.takers):
            since, left = now, len(takes.takers)
        elif now - since > (takes.patience if awaited in running or awaited == MAIN else _ABSENT_S):
            takes.drop_record()
        lacks_room = bool(takes.due.get(strand)) and 0 < fifo.maxsize <= len(fifo.queue)  # for the item that it is due
        fifo.maxsize += (extra := len(fifo.queue) + 1 - fifo.maxsize if lacks_room else 0)
        try:
            fifo.not_full.notify(lacks_room)
            fifo.not_empty.wait(_POLL_S if now >= deadline else min(_POLL_S, deadline - now))
        finally:
            fifo.maxsize -= extra
    return None


def _get(get: _Call, fifo: Any, block: bool = True, timeout: float | None = None) -> Any:
    if not (takes := _recorded(fifo)):
        return get(fifo, block, timeout)
    deadline = time.monotonic() + (0 if not block else float("inf") if timeout is None else timeout)
    with fifo.mutex:
        if (place := _await(fifo, takes, deadline)) is not None:
            fifo.not_full.notify()
            fifo.not_empty.notify_all()
            if (taker := takes.takers.pop(takes.items[place], None)) is None:
                return fifo._get()
            value = fifo.queue[place]
            del fifo.queue[place], takes.items[place], takes.due[taker][0]
            return value
        if takes.takers:
            raise queue.Empty
    return get(fifo, block, timeout and max(deadline - time.monotonic(), 0))


def _recorded(fifo: Any) -> _Takes | None:
    takes = _followed.get(fifo) if type(fifo) is queue.Queue else None
    return takes if takes and takes.takers else None


def _measure(measure: _Call, fifo: Any) -> Any:
    """A worker that looks before it takes must not count on an item that is another's."""
    if takes := _recorded(fifo):
        with fifo.mutex:
            if not any(taker.startswith(_strand() + "/") for taker in takes.due):
                _await(fifo, takes, 0)
    return measure(fifo)


def _log() -> None:
    """No request is recorded before the takes that led to it."""
    with _logging:
        found: dict[_Takes, list[tuple[str, str]]] = {}
        while _unlogged:
            takes, item, taker = _unlogged.popleft()
            found.setdefault(takes, []).append((item, taker))
        for takes, new in found.items():
            body = {"takes": new, "seconds": int(time.monotonic() - takes.logged_at)}
            takes.logged, takes.logged_at = takes.logged + 1, time.monotonic()
            host.ask_now("order", None, (takes.name, takes.logged - 1), body=body)


def _forget() -> None:
    global _logging
    _logging = threading.RLock()
    _unlogged.clear()
    _followed.clear()


def install() -> None:
    wrappers: dict[str, _Call] = {
        "__init__": _make,
        "_put": _add,
        "_get": _remove,
        "get": _get,
        "empty": _measure,
        "qsize": _measure,
    }
    for name, wrapper in wrappers.items():
        wrap(queue.Queue, name, wrapper)
    host.before_asking.append(_log)
    os.register_at_fork(after_in_child=_forget)
