"""Tells the host which files of the script's folders Python reads, of those that were there before. See reads.go."""

import os
import re
import stat
import sys
from collections.abc import Iterator
from contextlib import suppress
from pathlib import Path
from typing import Any

from . import contents, host
from .versions import looking, unwatched

_SINCE: dict[str, int] = host.SETTING.get("reads") or {}
_LIBRARIES_FOLDER = re.compile(r"\..*|__pycache__|.*\.(egg|dist)-info")
_PYTHON = (Path(sys.prefix), Path(sys.base_prefix))

_told: set[str] = set()
_extended: set[str] = set()
"""Has the earlier files that the script has opened to add to."""
_is_wanted = True


def _names(path: str) -> Iterator[str]:
    """Leaves out Python's own files, and the hidden folders in which libraries keep their settings and caches."""
    for whole in Path(path), Path(path).resolve():
        for home in map(Path, contents.homes):
            is_pythons = any(whole.is_relative_to(each) and not home.is_relative_to(each) for each in _PYTHON)
            if whole.is_relative_to(home) and home.name and not is_pythons:
                name = whole.relative_to(home)
                if not any(map(_LIBRARIES_FOLDER.fullmatch, name.parent.parts)):
                    yield str(name).encode(errors="replace").decode()


def _was_there(path: str) -> bool:
    it = Path(path).stat()
    is_earlier = it.st_ctime_ns < _SINCE["start"] and it.st_mtime_ns < _SINCE.get("job", it.st_mtime_ns + 1)
    return stat.S_ISREG(it.st_mode) and (is_earlier or path in _extended)


def _audit(event: str, args: tuple[Any, ...]) -> None:
    global _is_wanted
    if event not in ("open", "sqlite3.connect") or not _is_wanted or looking.is_on or isinstance(args[0], int):
        return
    flags = args[2] if event == "open" else os.O_RDWR
    with suppress(OSError, ValueError, TypeError, RuntimeError), unwatched():
        path = os.path.abspath(os.fsdecode(args[0]))  # noqa: PTH100
        if flags & (os.O_TRUNC | os.O_EXCL):
            _extended.discard(path)
        elif path in _told or not host.is_own(path) or not _was_there(path) or not (names := [*_names(path)]):
            return
        elif flags & os.O_WRONLY:
            _extended.add(path)
        else:
            _told.add(path)
            _is_wanted = host.tell("reads", body=names)["answer"]


def install() -> None:
    if _SINCE:
        sys.addaudithook(_audit)
