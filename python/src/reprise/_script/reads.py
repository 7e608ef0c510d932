"""Tells the host which files of the script's folders Python reads, of those that were there before. See reads.go."""

import os
import re
import stat
import sys
from collections.abc import Iterator
from contextlib import suppress
from pathlib import Path
from typing import Any
from urllib.parse import unquote, urlsplit

from . import contents, host
from .versions import looking, unwatched

_SINCE: dict[str, int] = host.SETTING.get("reads") or {}
_LIBRARIES_FOLDER = re.compile(r"\..*|__pycache__|.*\.(egg|dist)-info")
_PYTHON = (Path(sys.prefix), Path(sys.base_prefix))
_MOVES = ("os.rename", "os.link")
_EVENTS = {"open", "sqlite3.connect", "os.chmod", "os.chown", "os.utime", *_MOVES}

_told: set[str] = set()
_extended: dict[str, str] = {}
"""Has the first path of each earlier file that has new times, as the script has added to, moved or touched it."""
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


def _whole(name: Any) -> str:
    return os.path.abspath(os.fsdecode(name))  # noqa: PTH100


def _opens(path: str, flags: int) -> None:
    global _is_wanted
    if flags & (os.O_TRUNC | os.O_EXCL):
        _extended.pop(path, None)
    elif path in _told or not host.is_own(path) or not _was_there(path):
        return
    elif flags & os.O_WRONLY:
        _extended.setdefault(path, path)
    elif names := [*_names(_extended.get(path, path))]:
        _told.add(path)
        _is_wanted = host.tell("reads", body=names)["answer"]


def _carries(source: str, target: str) -> None:
    if _was_there(source):
        _extended[target] = _extended.get(source, source)
    else:
        _extended.pop(target, None)


def _audit(event: str, args: tuple[Any, ...]) -> None:
    if event not in _EVENTS or not _is_wanted or looking.is_on or isinstance(args[0], int):
        return
    with suppress(OSError, ValueError, TypeError, RuntimeError), unwatched():
        if event == "open":
            _opens(_whole(args[0]), args[2])
        elif event == "sqlite3.connect":
            name = os.fsdecode(args[0])
            _opens(_whole(unquote(urlsplit(name).path) if name.startswith("file:") else name), os.O_RDWR)
        else:
            _carries(_whole(args[0]), _whole(args[event in _MOVES]))


def install() -> None:
    if _SINCE:
        sys.addaudithook(_audit)
