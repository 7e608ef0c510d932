"""Lists, in each of a script's folders, what the job does to the files there, so that a resume can take it back.

A line has a file's name, one of these words, and its details:

- ``appends``, ``updates``, ``opens``, ``change`` or ``names``: the job is about to use it so. It has its version, and
  the time until which a change is taken for the job's;
- ``adds``: the job is about to append so many bytes;
- ``left``: its version once the job has gone on to something else;
- ``from``: the name of the file that is about to be renamed to it;
- ``step``: a step is the one that uses it;
- ``built``: a step has built on it. Unless the step's entry keeps the change, it has a mark that is in that entry;
- ``stays``: it changes in a way that a resume may not repeat;
- ``aside``: where a resume has put its content, from which offset, and whether the job had built on it;
- ``undone``: it is as the job found it.
"""

import fcntl
import io
import json
import os
import shutil
import time
from contextlib import suppress
from functools import cache, lru_cache
from pathlib import Path

from . import contents, host
from .versions import Version, unwatched, version_of

NAME: str = host.SETTING.get("ledger", "")
"""That of the ledger's folder. It is empty where no later start will find the files."""
# These are as in internal/script/folder.go.
LINES, FOUND = "lines", "found"
# A larger file is not copied before the job changes it.
_MAX_COPIED_BYTES = 1 << 20
# A file that changes later than this after the job has opened it may have another's work.
_WRITING_NS = 5_000_000_000
_STOPPING_S = 10

script_pid = 0
"""That of the script's first process."""
_unsettled: set[Path] = set()
made: dict[Path, bool] = {}
"""Says of each path that this start has used whether it found none."""
_copied: set[Path] = set()


@lru_cache(4096)
def homes_of(path: Path) -> list[int]:
    """Numbers the script's folders that have a path. Libraries keep caches and credentials in hidden folders."""
    within = ((n, path.relative_to(home).parts) for n, home in enumerate(contents.homes) if path.is_relative_to(home))
    return [n for n, parts in within if not any(each.startswith((".", "__pycache__")) for each in parts)]


def _home_of(path: Path) -> str:
    return max((contents.homes[n] for n in homes_of(path)), key=len, default="") if NAME else ""


def copy_of(path: Path) -> Path:
    """Has a file as the job found it."""
    home = _home_of(path)
    return Path(home, NAME, FOUND, host.digest(ascii(str(path.relative_to(home)))).hex()[:20])


@cache
def _hold(lines: Path) -> None:
    """Locks the ledger until this process ends."""
    with suppress(OSError):  # The file system has no locks.
        fcntl.flock(os.open(lines, os.O_RDWR | os.O_CREAT, 0o666), fcntl.LOCK_SH | fcntl.LOCK_NB)


def await_earlier_start(home: str) -> None:
    """That stops once it hears of this one, unless it is paused."""
    deadline = time.monotonic() + _STOPPING_S
    with suppress(OSError), unwatched(), Path(home, NAME, LINES).open("r+b") as lines:
        while time.monotonic() < deadline:
            with suppress(BlockingIOError):
                fcntl.flock(lines, fcntl.LOCK_EX | fcntl.LOCK_NB)
                return
            time.sleep(0.02)


def write(path: Path, *words: object) -> None:
    if not (home := _home_of(path)):
        return
    with suppress(OSError), unwatched():  # Without the line, the change passes for another's.
        if not (lines := Path(home, NAME, LINES)).exists():
            (lines.parent / FOUND).mkdir(parents=True, exist_ok=True)
        _hold(lines)
        with io.FileIO(lines, "a") as file:
            file.write(b"\n" + json.dumps([str(path)[len(home) :].lstrip("/"), *words]).encode())


def note(path: Path, how: str, version: Version | None) -> None:
    if not _home_of(path):
        return
    if not made.setdefault(path, version is None) and how not in ("appends", "names") and path not in _copied:
        _copied.add(path)
        _copy(path, version)
    write(path, how, version, 0 if how == "appends" else time.time_ns() + _WRITING_NS)
    if how != "appends":
        _unsettled.add(path)


def _copy(path: Path, version: Version | None) -> None:
    with suppress(OSError), unwatched():
        if version and version.is_file and version.size <= _MAX_COPIED_BYTES and not (copy := copy_of(path)).exists():
            copy.parent.mkdir(parents=True, exist_ok=True)
            Path(shutil.copy2(path, f"{copy}.part")).replace(copy)


def note_move(source: Path, target: Path) -> None:
    if (home := _home_of(source)) and home == _home_of(target):
        write(target, "from", str(source.relative_to(home)))
    else:
        write(target, "stays")


def settle() -> None:
    with suppress(KeyError):
        while _unsettled:
            write(path := _unsettled.pop(), "left", version_of(path))
