"""Has a pool's tasks seem to finish in the recorded order, since a sum of their results depends on it."""

import multiprocessing
from collections import deque
from collections.abc import Callable, Iterable, Iterator
from contextlib import suppress
from typing import Any

from . import callbacks, host
from .hooks import when_imported, wrap
from .strands import here

_Call = Callable[..., Any]
_MAX_NAMES = 1000


def _chosen(choose: Callable[[], list[str]], exists: Callable[[str], bool]) -> list[str]:
    """Returns the tasks that the record has as finished here, or else chooses and records some."""
    if not (strand := here.strand):
        return choose()
    place = f"{strand.name}/order", strand.next("order")
    if (names := host.ask("order", None, place).answer) is None:
        host.ask("order", None, place, body=(names := choose()))
    elif not all(map(exists, names)):  # The program is another one.
        names = choose()
    return list(names)


def _by_strand(futures: list[Any]) -> dict[str, Any]:
    """Is empty unless each is a task's."""
    named = {getattr(future, "_strand", ""): future for future in futures}
    return named if here.strand and "" not in named else {}


def _await(future: Any) -> Any:
    if not future.cancelled():
        future.exception()
    return future


def _as_completed(as_completed: _Call, fs: Iterable[Any], timeout: float | None = None) -> Iterator[Any]:
    futures = list(fs)
    pending, coming = _by_strand(futures), as_completed(futures, timeout)
    if not pending:
        yield from coming

    def first() -> list[str]:
        try:
            return [next(future._strand for future in coming if future._strand in pending)]
        except TimeoutError:
            return []

    while pending:
        if not (names := _chosen(first, pending.__contains__)):
            raise TimeoutError(f"{len(pending)} (of {len(futures)}) futures unfinished")
        yield _await(pending.pop(names[0]))


def _wait(wait: _Call, fs: Iterable[Any], *args: Any, **keywords: Any) -> Any:
    futures = list(fs)
    if not (named := _by_strand(futures)):
        return wait(futures, *args, **keywords)
    names = _chosen(
        lambda: sorted(future._strand for future in wait(futures, *args, **keywords).done), named.__contains__
    )
    done = {_await(named.pop(name)) for name in names}
    return wait([])._replace(done=done, not_done=set(named.values()))


class _Unordered(Iterator[Any]):
    """Stands for what ``Pool.imap_unordered`` returns."""

    def __init__(self, numbered: Any) -> None:
        """Each of the ``numbered`` is a chunk's number, with whether it succeeded and its results or its exception."""
        self._numbered = numbered
        self._finished: dict[str, tuple[bool, Any]] = {}
        self._names: deque[str] = deque()
        self._results: deque[Any] = deque()

    def _receive(self, timeout: float | None) -> None:
        number, outcome = self._numbered.next(timeout)
        self._finished[str(number)] = outcome

    def _first(self, timeout: float | None) -> list[str]:
        with suppress(multiprocessing.TimeoutError):
            if not self._finished:
                self._receive(timeout)
        with suppress(multiprocessing.TimeoutError, StopIteration):
            while len(self._finished) < _MAX_NAMES:
                self._receive(0)
        return list(self._finished)[:_MAX_NAMES]

    def _awaited(self, name: str) -> bool:
        """Waits for a chunk, and says whether there is one of that name."""
        with suppress(StopIteration):
            while name not in self._finished:
                self._receive(None)
        return name in self._finished

    def next(self, timeout: float | None = None) -> Any:
        if not self._results:
            self._names = self._names or deque(_chosen(lambda: self._first(timeout), self._awaited))
            if not self._names:
                raise multiprocessing.TimeoutError
            succeeded, value = self._finished.pop(self._names.popleft())
            if not succeeded:
                raise value
            self._results.extend(value)
        return self._results.popleft()

    __next__ = next


def change_pool(module: Any) -> None:
    if host.FORMAT < 3:
        module.Pool.imap_unordered = module.Pool.imap  # Any order is a right one, and this one repeats.
        return

    def imap_unordered(pool: Any, func: _Call, iterable: Any, chunksize: int = 1) -> _Unordered:
        pool._check_running()
        if chunksize < 1:
            raise ValueError(f"chunksize must be 1 or more, and is {chunksize}")
        results, chunks = module.IMapUnorderedIterator(pool), pool._get_tasks(func, iterable, chunksize)
        wrap(results, "_set", lambda deliver, number, outcome: deliver(number, (True, (number, outcome))))
        pool._taskqueue.put((pool._guarded_task_generation(results._job, module.mapstar, chunks), results._set_length))
        return _Unordered(results)

    module.Pool.imap_unordered = imap_unordered


def _change(module: Any) -> None:
    wrap(module, "as_completed", _as_completed)
    wrap(module, "wait", _wait)
    callbacks.change_futures(module)
    # A set of them would otherwise be in the order of their addresses.
    module.Future.__hash__ = lambda future: hash(getattr(future, "_strand", id(future)))


def install() -> None:
    when_imported("concurrent.futures", _change)
