"""Reads, sets and splits the state of each kind of random generator.

One may be several objects, each with its own state: NumPy's has a bit generator, which has a seed sequence.
"""

import hashlib
import pickle
import random
import sys
from collections.abc import Iterator
from typing import Any

from .fingerprints import fingerprint, is_own_module, variables_of

_KINDS = {
    "numpy.random": ("Generator", "RandomState", "BitGenerator", "SeedSequence"),
    "scipy.stats._qmc": ("QMCEngine",),
}
SPLITS = "_reprise_splits"
"""Counts, in one of Python's generators, the maps that have drawn from it since it was seeded."""
SEED = "_reprise_seed"
"""Has its seed, unless the script gave that."""

GLOBALS = {"random": ("random", "_inst"), "numpy": ("numpy.random.mtrand", "_rand")}
seeded: set[str] = set()
"""Names the global generators that the script has seeded itself, which is part of their state."""

_searched: set[str] = set()
_holders: list[tuple[str, str]] = []
"""Has the module and the variable of each generator in the libraries that have been searched."""


def _kind(value: object) -> str:
    kind = type(value)  # isinstance would wake lazy proxies.
    if issubclass(kind, random.Random):
        return "" if issubclass(kind, random.SystemRandom) else "Random"
    for module, names in _KINDS.items():
        for name in names:
            if getattr(sys.modules.get(module), name, None) in kind.__mro__:
                return name
    return ""


def is_generator(value: object) -> bool:
    return bool(_kind(value))


def members(key: str, generator: Any) -> Iterator[tuple[str, Any]]:
    """Names the objects that make up a generator."""
    yield key, generator
    inner: list[Any] = []
    match _kind(generator):
        case "Generator" | "RandomState":
            inner = [generator._bit_generator]
        case "BitGenerator":
            inner = [generator._seed_seq]
        case "QMCEngine":
            inner = list(vars(generator).values())
    for n, each in enumerate(filter(is_generator, inner)):
        yield from members(f"{key}/{n}", each)


def of_libraries() -> dict[str, Any]:
    """Returns those that any code may draw from, such as the one behind ``random.random``. A key is ``module:name``."""
    for name in sys.modules.copy().keys() - _searched:
        variables = {} if is_own_module(name) else dict(variables_of(name))
        if getattr(variables.get("__spec__"), "_initializing", False):
            continue
        kinds = {kind for kind, each in {type(each): each for each in variables.values()}.items() if is_generator(each)}
        found = [key for key, each in variables.items() if type(each) in kinds]
        _holders.extend((name, key) for key in found)
        _searched.add(name)
    held = ((f"{name}:{key}", variables_of(name).get(key)) for name, key in sorted(_holders))
    return {key: each for whole in held if is_generator(whole[1]) for key, each in members(*whole)}


def _global_names(generator: Any) -> set[str]:
    return {name for name, (module, variable) in GLOBALS.items() if variables_of(module).get(variable) is generator}


def _restore_seeded(generator: Any, was_seeded: bool) -> None:
    (seeded.update if was_seeded else seeded.difference_update)(_global_names(generator))


def state(generator: Any) -> bytes:
    """Equal bytes mean an equal state."""
    found: object = None
    match _kind(generator):
        case "Random":
            found = generator.getstate(), vars(generator).get(SPLITS, 0), bool(seeded & _global_names(generator))
        case "RandomState":
            spare = {key: each for key, each in generator.get_state(legacy=False).items() if "gauss" in key}
            found = spare, bool(seeded & _global_names(generator))
        case "BitGenerator":
            found = generator.state
        case "SeedSequence":
            found = generator.state, generator.pool
        case "QMCEngine":
            found = {
                key: each for key, each in vars(generator).items() if not is_generator(each) and not callable(each)
            }
    return pickle.dumps(found)


def digest(generator: Any) -> bytes:
    """Is the same for equal states, in any process."""
    found = pickle.loads(state(generator))
    return hashlib.sha256(repr(found).encode()).digest() if _kind(generator) == "Random" else fingerprint(found)


def restore(generator: Any, saved: bytes) -> None:
    found = pickle.loads(saved)
    match _kind(generator):
        case "Random":
            generator.setstate(found[0])
            vars(generator)[SPLITS] = found[1]
            _restore_seeded(generator, found[2])
        case "RandomState":
            generator.set_state(generator.get_state(legacy=False) | found[0])
            _restore_seeded(generator, found[1])
        case "BitGenerator":
            generator.state = found
        case "SeedSequence":
            _set_sequence(generator, *found)
        case "QMCEngine":
            vars(generator).update(found)


def _set_sequence(sequence: Any, fields: dict[str, Any], pool: Any) -> None:
    sys.modules["numpy.random"].SeedSequence.__init__(sequence, **fields)
    sequence.pool[:] = pool


def can_split(generator: Any) -> bool:
    """The points of a quasi-random sequence are worth something only in their order."""
    return _kind(generator) != "QMCEngine"


def reseed(generator: Any, seed: bytes) -> None:
    match _kind(generator):
        case "Random":
            generator.setstate(random.Random(seed).getstate())
        case "RandomState":
            generator.set_state(generator.get_state(legacy=False) | {"has_gauss": 0, "gauss": 0.0})
        case "BitGenerator":
            generator.state = type(generator)(int.from_bytes(seed)).state
        case "SeedSequence":  # It has other children, and still seeds as it did.
            key = (*generator.spawn_key, int.from_bytes(seed[:16]))
            _set_sequence(generator, generator.state | {"spawn_key": key}, generator.pool)


def move_on(generator: Any) -> None:
    """Gives it another state, from which other seeds then follow."""
    match _kind(generator):
        case "Random":
            vars(generator)[SPLITS] = vars(generator).get(SPLITS, 0) + 1
        case "BitGenerator":
            generator.random_raw()
        case "SeedSequence":
            generator.spawn(1)
