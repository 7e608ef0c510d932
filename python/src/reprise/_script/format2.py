"""The steps of a job whose record has format 1 or 2, and the seeds of its mapped calls."""

import base64
import pickle
import random
import sys
import tempfile
from collections.abc import Callable, Iterator, Mapping
from contextlib import contextmanager, suppress
from typing import Any

from . import chance, host
from .fingerprints import fingerprint
from .strands import entered

_GLOBAL_GENERATORS = {"random": "_inst", "numpy.random.mtrand": "_rand"}
# A longer result is stored as a file.
_MAX_INLINE_BYTES = 64 << 10


def run(function: Callable[..., Any], args: tuple[Any, ...], keywords: Mapping[str, Any]) -> Any:
    """Returns a copy of the result, so that the script goes on alike whether it was computed or read."""
    strand, name = host.strand(), getattr(function, "__name__", type(function).__name__)
    place, inner = (strand.name, strand.next("request")), strand.child(name)
    what = {"step": name, "arguments": fingerprint((args, dict(keywords))).hex()}
    if (saved := host.ask("step", what, place, name=inner)).answer is not None:
        result, states = _load(saved)
        _restore(states, function, args, keywords)
        return result
    before = _states(function, args, keywords)
    with entered(inner):
        result = function(*args, **keywords)
    drawn = {key: state for key, state in _states(function, args, keywords).items() if state != before.get(key)}
    with tempfile.SpooledTemporaryFile(_MAX_INLINE_BYTES) as file:
        try:
            pickle.dump((result, drawn), file, protocol=5)
        except (pickle.PicklingError, TypeError, AttributeError) as error:
            raise TypeError(f"the result of step {name} cannot be saved ({error}); return what pickle takes") from error
        del result
        size = file.tell()
        file.flush()
        file.seek(0)
        if size > _MAX_INLINE_BYTES:
            host.ask("step", what, place, name=inner, body=True, file=file)
        else:
            host.ask("step", what, place, name=inner, body=base64.b64encode(file.read()).decode())
        file.seek(0)
        return pickle.load(file)[0]


def _load(saved: host.Asked) -> Any:
    if saved.stored is None:
        return pickle.loads(base64.b64decode(saved.answer))
    with host.fetched(saved) as file:
        return pickle.load(file)


@contextmanager
def drawing_apart(function: Any, name: str) -> Iterator[None]:
    """Seeds the generators that a function shares with the script for one call, and then puts them back.

    A mapped call then draws the same wherever it runs, and other numbers than the rest do.
    """
    before, outer = _states(function, (), {}), chance.globals_name()
    for key, generator in _generators(function, (), {}):
        seed = host.digest(f"{name} {fingerprint(pickle.loads(before[key])).hex()}")
        if isinstance(generator, random.Random):
            generator.seed(seed)
        elif hasattr(generator, "bit_generator"):
            generator.bit_generator.state = type(generator.bit_generator)(int.from_bytes(seed)).state
        else:
            generator.seed(list(seed))
    chance.seed_globals(name)  # NumPy's may be yet to be imported.
    try:
        yield
    finally:
        chance.seed_globals(outer)
        _restore(before, function, (), {})


def _restore(states: Mapping[str, bytes], function: Any, args: tuple[Any, ...], keywords: Mapping[str, Any]) -> None:
    if "numpy.random.mtrand" in states:
        __import__("numpy.random")
    for key, generator in _generators(function, args, keywords):
        if key in states:
            _set_state(generator, pickle.loads(states[key]))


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
