"""Saves a function's result in the job's record."""

import base64
import pickle
import random
import sys
from collections.abc import Callable, Iterator, Mapping
from contextlib import suppress
from typing import Any

from . import host
from .fingerprints import fingerprint
from .strands import entered

_GLOBAL_GENERATORS = {"random": "_inst", "numpy.random.mtrand": "_rand"}


def run(function: Callable[..., Any], args: tuple[Any, ...], keywords: Mapping[str, Any]) -> Any:
    """Returns a copy of the result, so that the script goes on alike whether it was computed or read."""
    strand, name = host.strand(), getattr(function, "__name__", type(function).__name__)
    place, inner = (strand.name, strand.next("request")), strand.child(name)
    what = {"step": name, "arguments": fingerprint((args, dict(keywords))).hex()}
    if (saved := host.ask("step", what, place, name=inner).answer) is not None:
        result, states = pickle.loads(base64.b64decode(saved))
        if "numpy.random.mtrand" in states:
            __import__("numpy.random")
        for key, generator in _generators(function, args, keywords):
            if key in states:
                _set_state(generator, pickle.loads(states[key]))
        return result
    before = _states(function, args, keywords)
    with entered(inner):
        result = function(*args, **keywords)
    drawn = {key: state for key, state in _states(function, args, keywords).items() if state != before.get(key)}
    try:
        content = pickle.dumps((result, drawn), protocol=5)
    except (pickle.PicklingError, TypeError, AttributeError) as error:
        raise TypeError(f"the result of step {name} cannot be saved ({error}); return what pickle takes") from error
    if len(content) > (most := host.SETTING["max_bytes"]):
        raise ValueError(
            f"the result of step {name} has {len(content):,} bytes, and the limit is {most:,}; return less"
        )
    host.ask("step", what, place, name=inner, body=base64.b64encode(content).decode())
    return pickle.loads(content)[0]


def _generators(function: Any, args: tuple[Any, ...], keywords: Mapping[str, Any]) -> Iterator[tuple[str, Any]]:
    """Yields those that a step is likely to draw from. A resume that skips it must leave them as it did."""
    reachable = {name: getattr(sys.modules.get(name), own, None) for name, own in _GLOBAL_GENERATORS.items()}
    reachable |= {f"global {name}": each for name, each in getattr(function, "__globals__", {}).copy().items()}
    reachable |= {f"argument {name}": each for name, each in (*enumerate(args), *keywords.items())}
    for owner in args[:1]:  # as for a method
        reachable |= {f"attribute {name}": each for name, each in dict(getattr(owner, "__dict__", {})).items()}
    for n, cell in enumerate(getattr(function, "__closure__", None) or ()):
        with suppress(ValueError):  # It has no value yet.
            reachable[f"closure {n}"] = cell.cell_contents
    numpy_random = sys.modules.get("numpy.random")
    kinds = (random.Random, *(getattr(numpy_random, name, random.Random) for name in ("Generator", "RandomState")))
    for key, each in reachable.items():
        if issubclass(type(each), kinds) and not isinstance(each, random.SystemRandom):
            yield key, each


def _states(function: Any, args: tuple[Any, ...], keywords: Mapping[str, Any]) -> dict[str, bytes]:
    return {key: pickle.dumps(_state(each)) for key, each in _generators(function, args, keywords)}


def _state(generator: Any) -> object:
    if isinstance(generator, random.Random):
        return generator.getstate()
    return generator.bit_generator.state if hasattr(generator, "bit_generator") else generator.get_state(legacy=False)


def _set_state(generator: Any, state: Any) -> None:
    if isinstance(generator, random.Random):
        generator.setstate(state)
    elif hasattr(generator, "bit_generator"):
        generator.bit_generator.state = state
    else:
        generator.set_state(state)
