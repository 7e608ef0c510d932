"""Seeds a worker's generators for each task, so that the task draws the same whichever of a pool's workers takes it."""

import sys
from collections import Counter
from functools import partial
from typing import Any

from .._fork import PerProcess
from . import chance, copies, generators, host
from .reach import Reach


class _Worker(PerProcess):
    def _enter_process(self) -> None:
        self._seeded: set[str] | None = None
        self._functions: dict[object, bool] = {}
        """Says of each whether it makes copies."""
        self._origins: dict[int, tuple[Any, str, bytes]] = {}
        """Has each generator that tasks share, with what its seeds follow from, and its first state."""

    def begin_task(self, name: str, function: Any) -> None:
        if self._seeded is None:
            self._seeded = set(generators.seeded)
            for module, variable in map(generators.GLOBALS.__getitem__, self._seeded):
                self._add(vars(sys.modules[module])[variable], variable, is_own=False)
        if (code := _code_of(function)) not in self._functions:
            self._add_variables(reach := Reach(function, for_pool=True))
            self._functions[code] = copies.makes_copies(reach)
        chance.seed_globals(name, but=self._seeded)
        for generator, origin, first in self._origins.values():
            if generators.can_split(
                generator
            ):  # Nothing is left of the worker's earlier tasks, such as their children.
                generators.restore(generator, first)
            copies.reseed(generator, host.digest(f"{origin} {name}"), first if self._functions[code] else None)

    def _add_variables(self, reach: Reach) -> None:
        """A variable with several generators, such as a list, is taken to have one for each task."""
        wholes = {key: each for key, each in copies.drawn_from(reach).items() if copies.is_whole(key)}
        counts = Counter(key.partition("#")[0] for key in wholes)
        everyones = set(map(id, generators.of_libraries().values()))
        for key, each in wholes.items():
            part = key.partition("#")[0]
            is_one_of_many = counts[part] > 1 and not chance.is_workers_own(each)
            if part != "self" and not is_one_of_many and id(each) not in everyones:
                self._add(each, key, is_own=chance.is_workers_own(each))

    def _add(self, generator: Any, name: str, *, is_own: bool) -> None:
        for key, each in generators.members(name, generator):
            if id(each) not in self._origins:
                origin = f"{host.SETTING['seed']} {key}" if is_own else generators.digest(each).hex()
                first = type(each)(list(host.digest(origin))) if is_own and hasattr(each, "entropy") else each
                self._origins[id(each)] = each, origin, generators.state(first)


def _code_of(function: Any) -> object:
    return _code_of(function.func) if isinstance(function, partial) else getattr(function, "__code__", type(function))


begin_task = _Worker().begin_task
