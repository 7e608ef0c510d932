"""Finds what a step did to files outside the script's folders. Those are never copied, so nothing can put them back.

A call is skipped, or taken from a helper, only while they are still as it left them. Its entry has their ``strays``:
for each path, the ``kind`` of file, its ``size``, and either its time, or the ``inode`` of one that was only added to.
"""

import os
import stat
import sys
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from itertools import islice
from pathlib import Path
from typing import Any

from .._wire import Json
from . import additions, contents, host, names, reads, sandbox
from .folders import Version, version_of
from .inputs import EVENTS, changed_by, command_of, folder_of
from .versions import looking, unwatched

# A call that changes more runs again. In a sandbox, so many scratch files are also looked at around each step.
_MAX_FILES = 1000
_OTHER = Version(0, 0, 0, (0, 0), 0)
_MADE_UP = ("tempfile.mkstemp", "tempfile.mkdtemp")

_watches: list[dict[str, Version | None]] = []
"""Each has the versions that a running step found."""
_only_added: dict[str, bool] = {}
_libraries_own: set[str] = set()
"""Has the temporary files and folders that libraries have made, whose names no other start knows."""


def _is_stray(path: str) -> bool:
    if any(names.is_within(path, os.path.realpath(home)) for home in contents.homes):
        return False
    if not _libraries_own.isdisjoint(map(str, (path, *Path(path).parents))):
        return False
    # Linux keeps semaphores among these scratch files.
    return not path.startswith("/dev/shm/sem.") if path.startswith("/dev/shm/") else reads.is_data(path)


def _scratch() -> list[str]:
    """Nobody else writes in a sandbox, so this finds the work of compiled code and of other processes too."""
    tops = sandbox.SCRATCH if host.SETTING["isolated"] else ()
    paths = (path for top in tops for path in sandbox.paths_within(Path(top), hidden=False))
    with suppress(OSError):  # Another thread has removed a folder.
        return [*map(str, islice(paths, _MAX_FILES))]
    return []


def _state(path: str, it: Version | None) -> Json:
    if not it or not it.is_file:
        return {"kind": stat.S_IFMT(it.mode) if it else 0}
    sign = {"inode": str(it.inode[1])} if _only_added.get(path) else {"at": str(it.modified)}
    return {"kind": stat.S_IFREG, "size": it.size} | sign


@contextmanager
def watched() -> Iterator[Json]:
    """Gives a dict that gets the call's strays."""
    left: Json = {}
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
                if len(left) <= _MAX_FILES and old != (new := version_of(path)) and _is_stray(path):
                    left[names.encoded(path)[0]] = _state(path, new)
        if not _watches:
            _only_added.clear()


def _is_there(path: str, left: Json) -> bool:
    it = version_of(path)
    if "inode" in left:
        return bool(it and str(it.inode[1]) == left["inode"] and it.size >= left["size"])
    return _state(path, it) == left


def missing(answer: Json) -> str:
    """Says why only the call can leave those files. Each sandbox has scratch files of its own."""
    strays = answer.get("strays", {})
    for name, left in strays.items():
        path = names.decoded(name)
        if host.SETTING["isolated"] or len(strays) > _MAX_FILES or not _is_there(path, left):
            return f"it changes {path.encode(errors='replace').decode()}, outside the script's folders"
    return ""


def pass_over(answer: Json) -> None:
    """A skipped call's strays are also those of the steps around it."""
    for name, left in answer.get("strays", {}).items():
        additions.accounted[path := names.decoded(name)] = left.get("size", 0)
        for found in _watches:
            found.setdefault(path, _OTHER)
            _only_added.setdefault(path, "inode" in left)


def agree(recorded: Json, again: Json) -> bool:
    """Says whether a saved result can go with what its call has now left, which it may name."""

    def outline(answer: Json) -> object:
        strays = answer.get("strays", {}).items()
        return {name: (left["kind"], left.get("size")) for name, left in strays if "inode" not in left}

    return "strays" not in recorded or host.SETTING["reruns"] or outline(recorded) == outline(again)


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
            adds = args[2] & os.O_APPEND if event == "open" else ">>" in command_of(event, args)
            _only_added[path] = bool(adds) and _only_added.get(path, True)
            for found in _watches:
                found.setdefault(path, version_of(path))


def install() -> None:
    sys.addaudithook(_audit)
    additions.install()
