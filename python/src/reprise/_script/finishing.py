"""Has a pool's tasks seem to finish in the recorded order, since a sum of their results depends on it."""

from collections.abc import Callable, Iterable, Iterator
from typing import Any

from . import host
from .hooks import when_imported, wrap
from .strands import here

_Call = Callable[..., Any]


def _chosen(choose: Callable[[], list[str]], among: dict[str, Any]) -> list[str]:
    """Returns the tasks that the record has as finished here, or else chooses and records some."""
    strand = host.strand()
    place = f"{strand.name}/order", strand.next("order")
    if (names := host.ask("order", None, place).answer) is None:
        host.ask("order", None, place, body=(names := choose()))
    elif not all(name in among for name in names):  # The program is another one.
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
        if not (names := _chosen(first, pending)):
            raise TimeoutError(f"{len(pending)} (of {len(futures)}) futures unfinished")
        yield _await(pending.pop(names[0]))


def _wait(wait: _Call, fs: Iterable[Any], *args: Any, **keywords: Any) -> Any:
    futures = list(fs)
    if not (named := _by_strand(futures)):
        return wait(futures, *args, **keywords)
    names = _chosen(lambda: sorted(future._strand for future in wait(futures, *args, **keywords).done), named)
    done = {_await(named.pop(name)) for name in names}
    return wait([])._replace(done=done, not_done=set(named.values()))


def _change(module: Any) -> None:
    wrap(module, "as_completed", _as_completed)
    wrap(module, "wait", _wait)
    # A set of them would otherwise be in the order of their addresses.
    module.Future.__hash__ = lambda future: hash(getattr(future, "_strand", id(future)))


def install() -> None:
    when_imported("concurrent.futures", _change)
