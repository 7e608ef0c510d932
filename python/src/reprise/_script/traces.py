"""What a call may change without changing a hash of Reach. Traces can be compared only within one process."""

import gc
import io
import operator
import os
import sys
from argparse import Namespace
from collections import deque
from collections.abc import Callable, Iterator
from contextlib import suppress
from functools import cache, partial
from types import MethodType, SimpleNamespace
from typing import Any

from .fingerprints import is_own_module
from .reach import Reach

ATOMS = frozenset({type(None), bool, int, float, complex, str, bytes})
_HOLDERS = (list, tuple, dict, set, frozenset, deque, SimpleNamespace, Namespace, partial, MethodType)

# Libraries keep these where no variable of the script shows them.
_SETTINGS: dict[str, Callable[[Any], object]] = {
    "os": lambda _: os.getcwd(),  # noqa: PTH109
    "sys": lambda _: (sys.getrecursionlimit(), id(sys.stdout), id(sys.stderr)),
    "io": lambda _: _captured(),
    "warnings": lambda warnings: len(getattr(warnings._showwarnmsg_impl, "__self__", ())),
    "decimal": lambda decimal: (decimal.getcontext().prec, decimal.getcontext().rounding),
    "logging": lambda logging: (logging.root.level, logging.root.handlers),
    "numpy": lambda numpy: (numpy.get_printoptions(), numpy.geterr()),
    "mpmath": lambda mpmath: mpmath.mp.prec,
    "pandas": lambda pandas: pandas._config.config._global_config,
    "matplotlib": lambda matplotlib: [each for each in dict.items(matplotlib.rcParams) if each[0] != "backend"],
    "matplotlib._pylab_helpers": lambda plots: [_drawn(each.canvas.figure) for each in plots.Gcf.figs.values()],
    "reprise._script.client": lambda client: [each._tag for each in client._bookings if not each._closed],
    "reprise._script.notebook": lambda notebook: _shown(notebook.Shell.instance().display_pub),
}
_CALLED = {"io": "the captured output", "reprise._script.notebook": "what its cell shows"}
# These are empty until their modules are loaded.
_LISTS = ("matplotlib._pylab_helpers", "reprise._script.client")


def _captured() -> object:
    """Looks at what keeps printed or logged text in memory, such as a StringIO or an object of the script's."""
    handlers = [each() for each in getattr(sys.modules.get("logging"), "_handlerList", ())]
    sinks: list[Any] = [sys.stdout, sys.stderr, *(getattr(each, "stream", None) for each in handlers)]
    sinks += [vars(each) for each in handlers if is_own_module(type(each).__module__)]
    sinks = [each.buffer if isinstance(each, io.TextIOWrapper) else each for each in sinks]
    sizes = [each.tell() for each in sinks if isinstance(each, io.StringIO | io.BytesIO) and not each.closed]
    holders = tuple(each for each in sinks if is_holder(each.__class__))
    return sizes, holders and Reach(None, holders).parts


def _shown(publisher: Any) -> object:
    """Under ``%%capture`` it is IPython's own."""
    return len(publisher.outputs) if hasattr(publisher, "outputs") else publisher.shown


def _drawn(figure: Any) -> object:
    texts = [getattr(each, "_text", None) for each in figure.findobj()]
    return texts, [(each._viewLim.bounds, each.get_xscale(), each.get_yscale()) for each in figure.axes]


class Traces:
    def __init__(self, reach: Reach) -> None:
        seen: set[int] = set()
        self._objects = {part: list(_objects_in(value, seen)) for part, value in reach.values.items()}
        """Equal values need not be one object, whose later changes both would show."""
        self._marks: dict[str, object] = {**reach.caches, **reach.positions}
        for name, value in reach.borrowed.items():
            self._objects[name] = [value, *(value if isinstance(value, list) else ())]
            table = vars(value)["_data"] if value is os.environ else value
            if isinstance(table, dict):
                self._marks[name] = {key: each if type(each) in ATOMS else id(each) for key, each in dict.items(table)}
        self._settings = {}
        for module, read in _SETTINGS.items():
            with suppress(Exception):  # It is not loaded, or is of another version.
                self._settings[module] = repr(read(sys.modules[module]))

    def ids(self) -> set[int]:
        return {id(each) for objects in self._objects.values() for each in objects}

    def moves(self, later: "Traces") -> Iterator[str]:
        """Names the variables that hold other objects."""
        for name, objects in self._objects.items():
            others = later._objects.get(name, [])
            if len(objects) != len(others) or not all(map(operator.is_, objects, others)):
                yield name

    def changes(self, later: "Traces") -> Iterator[str]:
        """Names the caches, open files and settings that have changed."""
        yield from (name for name, mark in self._marks.items() if later._marks.get(name) != mark)
        for module, setting in later._settings.items():
            if self._settings.get(module, "[]" if module in _LISTS else setting) != setting:
                yield _CALLED.get(module) or f"the state of {module.partition('.')[0]}"


@cache
def is_holder(kind: type) -> bool:
    return issubclass(kind, _HOLDERS) or is_own_module(kind.__module__)


def _objects_in(value: object, seen: set[int]) -> Iterator[object]:
    """Yields each mention of an object that may change, in the script's own containers."""
    pending = [value]
    while pending:
        kind: Any = type(each := pending.pop())
        if kind in ATOMS or (kind.__module__ == "numpy" and issubclass(kind, sys.modules["numpy"].number)):
            continue
        if kind is not tuple:
            yield each
        if id(each) not in seen and is_holder(kind) and not issubclass(kind, type):
            seen.add(id(each))
            if not ATOMS.issuperset(map(type, held := gc.get_referents(each))):
                pending += held
