"""Pickles a step's result. It goes on sharing the script's objects and generators, and Qiskit's parameters.

A generator's copy would repeat its numbers, and a parameter has another id in each start.
"""

import pickle
import sys
from collections.abc import Mapping, Sequence
from pathlib import PosixPath, PurePosixPath
from typing import IO, Any

from . import edition, moves
from .contents import portable

# It begins the id of a text that is a path in the script's folders.
_PATH = "\0"


def _shared(key: str) -> Any:
    raise pickle.UnpicklingError(f"only its own script has {key}")


def _as_view(part: Any, arrays: list[Any]) -> Any:
    """Returns how to make an array again as a view of one of the script's, if it is one."""
    if part.base is None or part.dtype.hasobject or not part.size:
        return None
    spans = [(length - 1) * stride for length, stride in zip(part.shape, part.strides, strict=True)]
    for whole in arrays:
        if whole is part.base or whole.base is part.base:
            offset = part.ctypes.data - whole.ctypes.data
            first, last = offset + sum(min(each, 0) for each in spans), offset + sum(max(each, 0) for each in spans)
            if whole.flags.forc and first >= 0 and last + part.itemsize <= whole.nbytes:
                return type(part), (part.shape, part.dtype, whole, offset, part.strides)
    return None


class Pickler(pickle.Pickler):
    def __init__(
        self, file: IO[bytes], generators: Mapping[str, Any], symbols: Mapping[Any, str], objects: Mapping[str, Any]
    ) -> None:
        super().__init__(file, protocol=5)
        self._symbols, self._symbol_types = symbols, set(map(type, symbols))
        self._keys = {id(each): key for key, each in generators.items()}
        self.named: set[str] = set()
        """The keys of the generators that the result holds."""
        self._object_keys = {id(each): key for key, each in objects.items() if id(each) not in self._keys}
        numpy = None if edition.is_before(2) else sys.modules.get("numpy")
        self._arrays = [each for each in objects.values() if numpy and type(each) is numpy.ndarray]
        self.shared: set[str] = set()
        self.has_paths = False
        self.unmet: set[str] = set()
        """Loses each text that the result holds."""

    def persistent_id(self, value: Any) -> str | None:
        if type(value) is str:
            self.unmet.discard(value)
            if portable(value) is not value:
                self.has_paths = True
                return f"{_PATH}{len(moves.existing(value))} {value}"
        if key := self._object_keys.get(id(value)):
            self.shared.add(key)
        return key

    def reducer_override(self, value: Any) -> Any:
        if type(value) in (PosixPath, PurePosixPath):
            return type(value), (str(value),)
        if self._arrays and type(value) is type(self._arrays[0]) and (view := _as_view(value, self._arrays)):
            return view
        if type(value) in self._symbol_types and value in self._symbols:
            return _shared, (self._symbols[value],)
        if (key := self._keys.get(id(value))) is None:
            return NotImplemented
        self.named.add(key)
        return _shared, (key,)


class Unpickler(pickle.Unpickler):
    def __init__(self, file: IO[bytes], shared: Mapping[str, Any], homes: Sequence[str]) -> None:
        """The result was saved by a script in those ``homes``."""
        super().__init__(file)
        self._shared, self._homes = shared, homes

    def persistent_load(self, key: str) -> Any:
        if not key.startswith(_PATH):
            return self._shared[key]
        existed, _, path = key.removeprefix(_PATH).partition(" ")
        return moves.moved(path, int(existed), self._homes)

    def find_class(self, module: str, name: str) -> Any:
        if (module, name) == (__name__, _shared.__name__):
            return self._shared.__getitem__
        return super().find_class(module, name)


Links = list[tuple[BaseException, BaseException | None, BaseException | None, bool]]


def links_of(error: BaseException) -> Links:
    """Lists an exception and all that led to it, each with its cause and its context, which pickle leaves out."""
    errors = [error]
    for each in errors:
        for link in each.__cause__, each.__context__:
            errors += [link] if link is not None and link not in errors else []
    return [(each, each.__cause__, each.__context__, each.__suppress_context__) for each in errors]


def raised(links: Links) -> BaseException:
    for each, cause, context, suppresses in links:
        each.__cause__, each.__context__, each.__suppress_context__ = cause, context, suppresses
    return links[0][0]
