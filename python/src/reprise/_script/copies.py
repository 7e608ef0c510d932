"""Keeps the generators that tasks only read as the script left them, though those that they draw from get new seeds."""

import copy
import sys
from collections.abc import Callable
from functools import cache
from typing import Any

from . import generators
from .hooks import wrap
from .reach import Reach

_reseeded: dict[int, tuple[Any, bytes, bytes]] = {}
"""Has each generator with its state before and after it got a call's own seed."""


def drawn_from(reach: Reach) -> dict[str, Any]:
    """Leaves out the bit generators from which the code makes its own streams with ``jumped``."""
    if "jumped" not in reach.words:
        return reach.generators
    numpy = sys.modules.get("numpy.random")
    kinds = (numpy.BitGenerator, *[numpy.Generator] * ("bit_generator" in reach.words)) if numpy else ()
    bases = {key for key, each in reach.generators.items() if isinstance(each, kinds) and is_whole(key)}
    return {key: each for key, each in reach.generators.items() if _whole_of(key) not in bases}


def makes_copies(reach: Reach) -> bool:
    return "deepcopy" in reach.words


def _whole_of(key: str) -> str:
    part, _, member = key.rpartition("#")
    return f"{part}#{member.partition('/')[0]}"


def is_whole(key: str) -> bool:
    return key == _whole_of(key)


def reseed(generator: Any, seed: bytes, origin: bytes | None) -> None:
    """Until it is drawn from, a deep copy of it has the state ``origin``, as calls that share random numbers expect."""
    generators.reseed(generator, seed)
    forget(generator)
    if origin:
        _watch_copies()
        _reseeded[id(generator)] = generator, origin, generators.state(generator)


def forget(generator: Any) -> None:
    _reseeded.pop(id(generator), None)


def _reconstruct(make: Callable[..., Any], original: Any, memo: object, *recipe: Any) -> Any:
    made = make(original, memo, *recipe)
    if memo is not None and (states := _reseeded.get(id(original))) and generators.state(original) == states[2]:
        generators.restore(made, states[1])
    return made


@cache
def _watch_copies() -> None:
    wrap(copy, "_reconstruct", _reconstruct)
