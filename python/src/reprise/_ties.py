"""Finds what ties an object to its process, and so would stop it from working in a fork as it does here."""

import gc
import sys
import threading
from collections.abc import Iterable, Iterator
from types import BuiltinFunctionType, CodeType, FunctionType, MethodType, ModuleType

# Their objects are plain data, or like a logger, are made to outlive a fork.
_HARMLESS = frozenset({"numpy", "scipy", "qiskit", "qiskit_aer", "logging", "pathlib"})
# An abstract class that is made at run time passes for one of the module abc.
_LIBRARIES = (_HARMLESS | sys.stdlib_module_names | {"reprise"}) - {"abc"}
_CONSTANTS = (str, bytes, int, float, complex, range, type(None), BuiltinFunctionType, ModuleType)
_WRAPPERS = (tuple, frozenset, MethodType, property, classmethod, staticmethod)
_MOST_OBJECTS = 200_000


def stands_alone(subject: object, others: Iterable[object]) -> bool:
    """Says whether it holds no lock, thread, file or connection, and shares nothing that can change with the others.

    It also says no if it cannot tell, or if this program has threads that might use the subject.
    """
    threads = (each for each in threading.enumerate() if each is not threading.current_thread())
    if not all(thread.name.startswith("ThreadPoolExecutor") for thread in threads):  # Aer leaves such a one idle.
        return False
    try:
        own = _state([subject])
        for each in own.values():
            each.__reduce_ex__(4)  # What belongs to one process refuses to be pickled.
        return own.keys().isdisjoint(_state(others))
    except Exception:
        return False


def _state(roots: Iterable[object]) -> dict[int, object]:
    """Everything changeable that the roots hold, or that their code names, by its id."""
    seen: dict[int, object] = {}
    state: dict[int, object] = {}
    pending = list(roots)
    while pending:
        if id(each := pending.pop()) in seen or isinstance(each, _CONSTANTS):
            continue
        seen[id(each)] = each
        if len(seen) > _MOST_OBJECTS:
            raise OverflowError("there is too much to look through")
        if isinstance(each, type | FunctionType):
            if _package(each) not in _LIBRARIES:
                pending += _members(each) if isinstance(each, type) else _named_by(each)
        elif _package(type(each)) not in _HARMLESS:
            if not isinstance(each, _WRAPPERS):
                state[id(each)] = each
            pending += type(each), *gc.get_referents(each)
    return state


def _package(code: type | FunctionType) -> str:
    return (code.__module__ or "").partition(".")[0]


def _members(kind: type) -> Iterator[object]:
    yield from kind.__bases__
    for name, value in vars(kind).items():
        if callable(value) or not name.startswith(("__", "_abc_")):
            yield value


def _named_by(function: FunctionType) -> Iterator[object]:
    """Yields a function's defaults and closure, the globals that it names, and what it names of modules."""
    yield from function.__defaults__ or ()
    yield from (function.__kwdefaults__ or {}).values()
    names = set(_names(function.__code__))
    found = gc.get_referents(*function.__closure__ or ())
    found += [value for name, value in function.__globals__.items() if name in names]
    found += [sys.modules[name] for name in names if name in sys.modules]  # It may import them when it is called.
    modules = set()
    for value in found:
        yield value
        if isinstance(value, ModuleType) and value not in modules:
            modules.add(value)
            if value.__name__.partition(".")[0] not in _LIBRARIES:
                found += [member for name, member in vars(value).items() if name in names]


def _names(code: CodeType) -> Iterator[str]:
    yield from code.co_names
    for constant in code.co_consts:
        if isinstance(constant, CodeType):
            yield from _names(constant)
