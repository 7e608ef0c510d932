"""Asks Linux which paths have changed, so that a step need not list the script's folders."""

import os
import struct
from collections.abc import Callable
from contextlib import suppress
from functools import cache
from pathlib import Path
from typing import Any, Self

# As in inotify(7), for content, attributes, closes after writing, moves, creations and removals.
_CHANGES, _ONLY_FOLDER, _NO_FOLLOW = 0x3CE, 0x1000000, 0x2000000
_WROTE, _OVERFLOW, _FOLDERS_ATTRIBUTES = 0x8, 0x4000, 0x40000004
_EVENT = struct.Struct("iIII")
# On any other file system, a program of the script's may write from another machine, of which this one hears nothing.
_LOCAL = {"ext2", "ext3", "ext4", "xfs", "btrfs", "zfs", "f2fs", "bcachefs", "tmpfs", "overlay"}


@cache
def libc() -> Any:
    """Is None in a Python that was built without ctypes."""
    with suppress(ImportError):
        return __import__("ctypes").CDLL(None)
    return None


def _remote_devices() -> set[int]:
    mounts = (line.split() for line in Path("/proc/self/mountinfo").read_text(errors="replace").splitlines())
    return {os.makedev(*map(int, each[2].split(":"))) for each in mounts if each[each.index("-") + 1] not in _LOCAL}


class Notifier:
    def __init__(self) -> None:
        self._remote = _remote_devices()
        self._folders: dict[int, str] = {}
        if (descriptor := libc().inotify_init1(os.O_NONBLOCK | os.O_CLOEXEC)) < 0:
            raise OSError("inotify has no room")
        self._descriptor: int = descriptor

    @classmethod
    def open(cls) -> Self | None:
        with suppress(OSError, AttributeError):
            return cls()
        return None

    def watch(self, folder: str, device: int) -> bool:
        """Says whether it will hear of every change in a folder."""
        mask = _CHANGES | _ONLY_FOLDER | _NO_FOLLOW
        if device in self._remote or (n := libc().inotify_add_watch(self._descriptor, os.fsencode(folder), mask)) < 0:
            return False
        self._folders[n] = folder
        return True

    def take(self, is_as_known: Callable[[str], bool]) -> dict[str, bool] | None:
        """Returns each path heard of since the last call, and whether a writer has closed it. None means any path."""
        paths, is_whole = dict[str, bool](), True
        while True:
            try:
                events, at = os.read(self._descriptor, 1 << 16), 0
            except BlockingIOError:
                return paths if is_whole else None
            while at < len(events):
                n, mask, _, size = _EVENT.unpack_from(events, at)
                at += _EVENT.size + size
                is_whole = is_whole and not mask & _OVERFLOW
                if size and n in self._folders:
                    path = self._folders[n] + "/" + os.fsdecode(events[at - size : at].rstrip(b"\0"))
                    if mask == _FOLDERS_ATTRIBUTES and is_as_known(path):  # A new time is no reason to list it.
                        continue
                    paths[path] = paths.get(path, False) or bool(mask & _WROTE)

    def close(self) -> None:
        with suppress(OSError):
            os.close(self._descriptor)
