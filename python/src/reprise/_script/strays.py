"""Finds whether a step changed scratch files in a sandbox. Those end with it, so only the call can make them again.

Its entry names one of them as its ``stray``. Files elsewhere outlast a start, and are no reason to run a step again:
it would find them as later steps, or the user, have left them.
"""

import os
import sys
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from itertools import islice
from pathlib import Path
from typing import Any

from .._wire import Json
from . import contents, host, names, reads, sandbox
from .folders import Version, version_of
from .inputs import EVENTS, changed_by, command_of, folder_of
from .versions import looking, unwatched

# So many scratch files are looked at around each step.
_MAX_FILES = 1000
_MADE_UP = ("tempfile.mkstemp", "tempfile.mkdtemp")

_watches: list[dict[str, Version | None]] = []
"""Each has the versions that a running step found."""
_libraries_own: set[str] = set()
"""Has the temporary files and folders that libraries have made, whose names no other start knows."""


def _is_stray(path: str) -> bool:
    if any(names.is_within(path, os.path.realpath(home)) for home in contents.homes):
        return False
    if not _libraries_own.isdisjoint(map(str, (path, *Path(path).parents))):
        return False
    if not any(names.is_within(path, top) for top in sandbox.SCRATCH):
        return False
    # Linux keeps semaphores among these scratch files.
    return not path.startswith("/dev/shm/sem.") if path.startswith("/dev/shm/") else reads.is_data(path)


def _scratch() -> list[str]:
    """Nobody else writes in a sandbox, so this finds the work of compiled code and of other processes too."""
    paths = (path for top in sandbox.SCRATCH for path in sandbox.paths_within(Path(top), hidden=False))
    with suppress(OSError):  # Another thread has removed a folder.
        return [*map(str, islice(paths, _MAX_FILES))]
    return []


@contextmanager
def watched() -> Iterator[Json]:
    """Gives a dict that gets the call's ``stray``, if it has one."""
    left: Json = {}
    if not host.SETTING["isolated"]:
        yield left
        return
    with unwatched():
        found = {path: version_of(path) for path in _scratch()}
    is_whole = len(found) < _MAX_FILES
    _watches.append(found)
    try:
        yield left
    finally:
        _watches[:] = [each for each in _watches if each is not found]
        names.flush()
        with unwatched():
            for path, old in (dict.fromkeys(_scratch() if is_whole else ()) | found).items():
                if old != version_of(path) and _is_stray(path):
                    left["stray"] = path.encode(errors="replace").decode()
                    break


def _is_asked_by_library() -> bool:
    frame = sys._getframe(2)
    while frame.f_back and frame.f_globals.get("__name__") == "tempfile":
        frame = frame.f_back
    return not host.is_own(frame.f_code.co_filename)


def _audit(event: str, args: tuple[Any, ...]) -> None:
    if event in _MADE_UP and _is_asked_by_library():
        _libraries_own.add(os.path.realpath(os.fsdecode(args[0])))
    if not _watches or event not in EVENTS or looking.is_on:
        return
    with suppress(OSError, ValueError), unwatched():  # The call itself says what is wrong with it.
        for given in changed_by(event, args) or command_of(event, args):
            path = os.path.realpath(Path(folder_of(event, args), given))
            for found in _watches:
                found.setdefault(path, version_of(path))


def install() -> None:
    if host.SETTING["isolated"]:
        sys.addaudithook(_audit)
