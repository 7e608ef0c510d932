"""Tells a file's versions apart, without that counting as a use of it by the script."""

import hashlib
import os
import stat
import threading
import time
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from functools import lru_cache
from pathlib import Path
from typing import NamedTuple

from . import contents

FOLDER, GONE = "folder", "gone"
# A file system's clock may lag by a tick.
TICK_NS = 10_000_000
BEGAN = time.time_ns() - TICK_NS


class Version(NamedTuple):
    size: int
    inode: int
    changed_ns: int
    mode: int

    @property
    def is_file(self) -> bool:
        return stat.S_ISREG(self.mode)


OF_FOLDERS = Version(0, 0, 0, stat.S_IFDIR)


class _Looking(threading.local):
    is_on = False


looking = _Looking()


@contextmanager
def unwatched() -> Iterator[None]:
    outer, looking.is_on = looking.is_on, True
    try:
        yield
    finally:
        looking.is_on = outer


@lru_cache(4096)
def homes_of(path: Path) -> list[int]:
    """Numbers the script's folders that have a path. Libraries keep caches and credentials in hidden folders."""
    within = ((n, path.relative_to(home).parts) for n, home in enumerate(contents.homes) if path.is_relative_to(home))
    return [n for n, parts in within if not any(each.startswith((".", "__pycache__")) for each in parts)]


def version_of(path: Path, *, follows: bool = False) -> Version | None:
    with suppress(OSError, ValueError), unwatched():
        it = path.stat(follow_symlinks=follows)
        return OF_FOLDERS if stat.S_ISDIR(it.st_mode) else Version(it.st_size, it.st_ino, it.st_mtime_ns, it.st_mode)
    return None


Descriptors = dict[tuple[int, int], set[int]]


def descriptors() -> Descriptors:
    """Returns this process's, by device and inode."""
    found: Descriptors = {}
    with suppress(OSError), unwatched():
        for each in list(Path("/dev/fd").iterdir()):
            with suppress(OSError):
                it = os.fstat(int(each.name))
                found.setdefault((it.st_dev, it.st_ino), set()).add(int(each.name))
    return found


def descriptors_of(path: Path, among: Descriptors | None = None) -> set[int]:
    with suppress(OSError), unwatched():
        it = path.stat()
        return (among or descriptors()).get((it.st_dev, it.st_ino), set())
    return set()


def read(path: Path, start: int | None, size: int) -> bytes:
    with unwatched(), path.open("rb") as file:
        file.seek(start or 0)
        return file.read(size)


def state_of(path: Path, start: int | None = None, size: int = 0) -> str:
    """Describes a path, or if there is a start, so many bytes from there."""
    if (version := version_of(path)) is None or version == OF_FOLDERS:
        return FOLDER if version else GONE
    with suppress(OSError):
        if version.is_file:
            hash_of = _hash if version.changed_ns < BEGAN else _hash.__wrapped__
            return hash_of(path, start or 0, version.size if start is None else size, version)
    return "other"


@lru_cache(64)
def _hash(path: Path, start: int, size: int, _version: object) -> str:
    whole = hashlib.sha256()
    with unwatched(), path.open("rb") as file:
        file.seek(start)
        while size > 0 and (piece := file.read(min(size, 1 << 20))):
            whole.update(piece)
            size -= len(piece)
    return whole.hexdigest()[:20]
