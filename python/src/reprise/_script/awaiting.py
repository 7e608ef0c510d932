"""Has asyncio's tasks seem to finish in the recorded order, as ``finishing`` has a pool's."""

import asyncio
import sys
from collections.abc import Awaitable, Callable, Iterable
from typing import Any, Self

from . import host
from .hooks import wrap
from .strands import here

_Future = asyncio.Future[Any]


def _by_name(given: Iterable[Awaitable[Any]]) -> dict[str, _Future]:
    futures = map(asyncio.ensure_future, dict.fromkeys(given))
    return {getattr(each, "_order_name", str(n)): each for n, each in enumerate(futures)}


class _Completed:
    """Stands for what ``asyncio.as_completed`` returns."""

    def __init__(self, name: str, pending: dict[str, _Future], timeout: float | None) -> None:
        self._name, self._pending, self._positions = name, pending, iter(range(len(pending)))
        self._deadline = None if timeout is None else asyncio.get_event_loop().time() + timeout
        self._finished: asyncio.Queue[str] = asyncio.Queue()
        names = {future: each for each, future in pending.items()}
        for future in names:
            future.add_done_callback(lambda done: self._finished.put_nowait(names[done]))

    async def _future(self, position: int) -> _Future:
        name = host.ask("order", None, place := (self._name, position)).answer
        if name != "" and name not in self._pending:
            try:
                async with asyncio.timeout_at(self._deadline):
                    while name not in self._pending:
                        name = await self._finished.get()
            except TimeoutError:
                name = ""
            host.ask("order", None, place, body=name)
        if not name:
            raise TimeoutError
        await _plain_wait([future := self._pending.pop(name)])
        return future

    async def _result(self, position: int) -> Any:
        return (await self._future(position)).result()

    def __iter__(self) -> Self:
        return self

    def __next__(self) -> Awaitable[Any]:
        return self._result(next(self._positions))

    def __aiter__(self) -> Self:
        return self

    async def __anext__(self) -> _Future:
        for position in self._positions:
            return await self._future(position)
        raise StopAsyncIteration


_plain_wait = asyncio.tasks.wait


def change(module: Any, new_strand: Callable[[], str]) -> None:
    def as_completed(plain: Callable[..., Any], fs: Any, *, timeout: float | None = None) -> Any:
        return _Completed(new_strand(), _by_name(fs), timeout) if _is_scripts(fs) else plain(fs, timeout=timeout)

    def wait(plain: Callable[..., Any], fs: Any, **options: Any) -> Any:
        return _wait(new_strand(), fs, options) if _is_scripts(fs) else plain(fs, **options)

    wrap(module, "as_completed", as_completed)
    wrap(module, "wait", wait)


def _is_scripts(given: object) -> bool:
    """A library's waits follow timing, and a set has an order only if its tasks have names."""
    has_order = not isinstance(given, set | frozenset) or all(hasattr(each, "_order_name") for each in given)
    return bool(here.strand) and has_order and host.is_own(sys._getframe(3).f_code.co_filename)


async def _wait(strand: str, given: Iterable[_Future], options: dict[str, Any]) -> tuple[set[_Future], set[_Future]]:
    futures, names = _by_name(given), host.ask("order", None, (strand, 0)).answer
    if names is None or not futures.keys() >= set(names):
        await _plain_wait(futures.values(), **options)
        host.ask("order", None, (strand, 0), body=(names := [name for name, each in futures.items() if each.done()]))
    if done := {futures.pop(name) for name in names}:
        await _plain_wait(done)
    return done, set(futures.values())
