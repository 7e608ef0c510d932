"""Changes a module once it is imported, so that a script pays only for the libraries that it uses."""

import functools
import io
import os
import sys
from collections.abc import Callable, Sequence
from importlib.machinery import ModuleSpec, PathFinder
from types import ModuleType
from typing import Any

_pending: dict[str, Callable[[Any], None]] = {}


class _Finder:
    @staticmethod
    def find_spec(name: str, path: Sequence[str] | None = None, target: ModuleType | None = None) -> ModuleSpec | None:
        if name not in _pending or not (spec := PathFinder.find_spec(name, path, target)) or not spec.loader:
            return None

        def run_and_change(run: Callable[[ModuleType], None], module: ModuleType) -> None:
            run(module)
            _pending[name](module)

        wrap(spec.loader, "exec_module", run_and_change)
        return spec


def when_imported(name: str, change: Callable[[Any], None]) -> None:
    if name in sys.modules:
        change(sys.modules[name])
        return
    if not _pending:
        sys.meta_path.insert(0, _Finder)
    _pending[name] = change


class _Builtin:
    """Stands for a function of ``os`` or ``io``, which a class can hold without making a method of it."""

    __qualname__: str

    def __init__(self, wrapper: Callable[..., Any], original: Callable[..., Any]) -> None:
        self._wrapper, self._original = wrapper, original

    def __call__(self, /, *args: Any, **keywords: Any) -> Any:
        return self._wrapper(self._original, *args, **keywords)

    def __reduce__(self) -> str:
        return self.__qualname__


def wrap(owner: object, name: str, wrapper: Callable[..., Any]) -> None:
    """Has calls of a function or method go to ``wrapper``, with the original before their arguments."""
    original = getattr(owner, name)

    def function(*args: Any, **keywords: Any) -> Any:
        return wrapper(original, *args, **keywords)

    wrapped: Any = _Builtin(wrapper, original) if owner in (os, io) else function
    functools.update_wrapper(wrapped, original, updated=() if owner in (os, io) else functools.WRAPPER_UPDATES)
    if isinstance(owner, ModuleType):  # Pickle looks for it there.
        wrapped.__module__ = owner.__name__
    setattr(owner, name, wrapped)
    if owner is os:
        for able in os.supports_fd, os.supports_dir_fd, os.supports_follow_symlinks, os.supports_effective_ids:
            if original in able:
                able.add(wrapped)
