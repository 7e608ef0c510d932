"""Cuts a map of steps into shares, which helpers on runners may compute. helpers.go has the other half."""

import os
from collections import Counter
from collections.abc import Callable, Iterator, Sequence
from contextlib import contextmanager, suppress
from itertools import pairwise
from typing import Any

from . import copies, format2, generators, host, sandbox, steps
from .output import printing_as
from .reach import Reach

# As mapMark and MaxShares in internal/script.
_MAPPED, MAX_SHARES = "mapped:", 256

_Calls = Sequence[tuple[Any, ...]]


class _Map:
    """Gives each call its own seeds for the generators that calls share, so that it draws the same wherever it runs."""

    def __init__(self, function: Callable[..., Any], calls: _Calls) -> None:
        with suppress(ImportError):  # Its generator must not depend on which call is the first to use it.
            __import__("numpy.random")
        self._function, self._calls = function, calls
        reach = Reach(function)
        self._common = [*copies.drawn_from(reach).values()]
        self._copies = copies.makes_copies(reach)
        self._given: list[list[Any]] = []
        self.obstacle = reach.hidden and f"{reach.hidden} cannot be compared"
        """Says why no helper's work could be used."""
        for args in calls:
            given = Reach(None, args)
            given.words |= reach.words
            self._given.append([*copies.drawn_from(given).values()])
            self.obstacle = self.obstacle or (given.hidden and f"{given.hidden} cannot be compared")
        self._users = Counter(each for given in self._given for each in set(map(id, given)))
        if not all(generators.can_split(each) for n in range(len(calls)) for each in self._shared(n)):
            self.obstacle = "its calls share a quasi-random sequence"
        named = reach.words if {"environ", "getenv"} & reach.words else set()
        settings = sorted((name, os.environ[name]) for name in named.intersection(os.environ))
        self.reads = host.digest(ascii((reach.parts, settings))).hex()
        self._drawn: dict[int, Any] = {}

    def _shared(self, n: int) -> list[Any]:
        return [*self._common, *(each for each in self._given[n] if self._users[id(each)] > 1)]

    @contextmanager
    def _drawing_apart(self, n: int) -> Iterator[None]:
        found = {id(each): each for each in (*generators.of_libraries().values(), *self._shared(n))}
        shared = list(filter(generators.can_split, found.values()))
        before = list(map(generators.state, shared))
        for each, outer in zip(shared, before, strict=True):
            copies.reseed(each, host.digest(f"{n} {generators.digest(each).hex()}"), outer if self._copies else None)
        seeded = list(map(generators.state, shared))
        try:
            yield
        finally:
            for each, outer, inner in zip(shared, before, seeded, strict=True):
                if generators.state(each) != inner:
                    self._drawn[id(each)] = each
                generators.restore(each, outer)
                copies.forget(each)

    def call(self, n: int) -> Any:
        with self._drawing_apart(n):
            return steps.run(self._function, self._calls[n], {})

    def end(self) -> None:
        for each in self._drawn.values():
            generators.move_on(each)


def run(function: Callable[..., Any], calls: _Calls, shares: int, *, anywhere: bool) -> list[Any]:
    name, shares = host.strand().child(_MAPPED), max(min(shares, len(calls)), 1)
    parts = [range(start, end) for start, end in pairwise(len(calls) * n // shares for n in range(shares + 1))]

    def compute(call: Callable[[int], Any], *chosen: int) -> list[Any]:
        results = []
        for share in chosen:
            with printing_as(f"{name}/{share}", host.line()):
                results += [call(n) for n in parts[share]]
        return results

    def call_in_format2(n: int) -> Any:
        with format2.drawing_apart(function, f"{name}#{n}"):
            return format2.run(function, calls[n], {})

    if host.FORMAT < 3:  # It cannot show that a helper's work is the same.
        return compute(call_in_format2, *range(shares))
    whole = _Map(function, calls)
    if not anywhere and not host.SETTING["isolated"]:
        whole.obstacle = (
            whole.obstacle or "compiled code could read other files there; anywhere=True says that none does"
        )
    elif not anywhere and shares > 1:
        whole.reads = host.digest(whole.reads + sandbox.files()).hex()
    if whole.obstacle and shares > 1 and not host.SETTING["reruns"]:
        host.tell("note", name=f"The map at {host.line()} gets no helpers, as {whole.obstacle}.")
    sizes = [] if whole.obstacle else [len(part) for part in parts]
    if (own := host.tell("map", name=name, hash=whole.reads, body=sizes).get("answer")) is not None:
        compute(whole.call, own)
        host.tell("helped")  # It never returns.
    try:
        return compute(whole.call, *range(shares))
    finally:
        whole.end()
