"""Takes the paths in a saved step's result along to the folders in which the script now runs."""

import os
import re
import sys
from collections.abc import Sequence
from contextlib import suppress
from functools import cache
from pathlib import Path
from typing import Any

from .contents import movable
from .versions import unwatched

_MAX_PATH = 4096
_earlier: dict[str, str] = {}
"""Has the recorded text of each path that was moved."""


def existing(path: str) -> str:
    """Returns the longest beginning of a path that exists."""
    while path and not os.path.lexists(path):
        path = path[:_MAX_PATH].rpartition(os.sep)[0]
    return path


@cache
def _named_in(folder: str) -> set[str]:
    """Returns the paths in a folder that the script or its arguments spell out. Those do not follow it."""
    with suppress(OSError, IndexError), unwatched():
        text = "\n".join([*sys.argv[1:], os.fsdecode(Path(sys.argv[0]).read_bytes())])
        names = re.findall(re.escape(folder) + r"""(?:/[^/'"\n*?{%[]*)*(?=[/'"\n])""", text)
        return {each.rstrip(os.sep) + os.sep for each in names} - {folder + os.sep}  # That names no file.
    return set()


def moved(path: str, existed: int, old_homes: Sequence[str]) -> str:
    """So many characters of the path ``existed``. It stays if only the old folder has those."""
    pairs = [each for each in zip(old_homes, movable(), strict=False) if (path + os.sep).startswith(each[0] + os.sep)]
    old, new = max(pairs, key=lambda pair: len(pair[0]), default=("", ""))
    if old == new or (os.path.lexists(path[:existed]) and not os.path.lexists(new + path[len(old) : existed])):
        return path
    if any((path + os.sep).startswith(each) for each in _named_in(old)) and os.path.lexists(path[:existed]):
        return path
    _earlier[there := new + path[len(old) :]] = path
    return there


def as_recorded(value: Any) -> Any:
    """Gives the paths in plain JSON their recorded texts back, so that what a script emits of them repeats."""
    if _earlier and isinstance(value, list):
        return list(map(as_recorded, value))
    if _earlier and isinstance(value, dict):
        return {as_recorded(key): as_recorded(each) for key, each in value.items()}
    if _earlier and isinstance(value, str) and any(home in value for home in movable()):
        paths = sorted((path for path in _earlier.copy() if path in value), key=len, reverse=True)
        if paths:
            whole = rf"(?<![\w.-])({'|'.join(map(re.escape, paths))})(?![\w-])"
            return re.sub(whole, lambda found: _earlier[found[0]], value)
    return value
