"""Asks Linux which files this very process has read in some folders. Unlike inotify, fanotify says who read."""

import os
import struct
from collections.abc import Iterator
from contextlib import suppress

from .._fork import PerProcess
from .notifier import libc

# As in fanotify(7): a group without privilege that gives folders' handles and names, and reads in a folder.
_GROUP, _ADD_FOLDER, _READS = 0xC03, 0x9, 0x8000011
_HERE, _FOLLOW, _ONLY_TO_COMPARE = -100, 0x400, 0x200
_EVENT, _HANDLE_AT = struct.Struct("I16xi"), 36
_MAX_HANDLE_BYTES, _MAX_FOLDERS = 128, 1000


class OwnReads(PerProcess):
    """Hears nothing before Linux 5.13, or where the kernel has no room for it."""

    def __init__(self) -> None:
        self._asked: dict[str, None] = {}
        self._descriptor = -1
        super().__init__()

    def _enter_process(self) -> None:
        if self._is_open():
            os.close(self._descriptor)
        self._descriptor, self._folders = -1, dict[bytes, str]()
        asked, self._asked = self._asked, {}
        for folder in asked:
            self.watch(folder)

    def _is_open(self) -> bool:
        """The script may have closed it, and opened something else."""
        with suppress(OSError):
            return self._descriptor >= 0 and os.path.samestat(os.fstat(self._descriptor), self._identity)
        return False

    def has(self, folder: str) -> bool:
        return folder in self._asked

    def watch(self, folder: str) -> None:
        if len(self._asked) >= _MAX_FOLDERS or not hasattr(libc(), "fanotify_mark"):
            return
        import ctypes

        if not self._asked and (descriptor := libc().fanotify_init(_GROUP, os.O_RDONLY)) >= 0:
            self._identity: os.stat_result = os.fstat(descriptor)
            self._descriptor = descriptor
        self._asked[folder], path = None, os.fsencode(folder)
        if self._descriptor < 0 or libc().fanotify_mark(
            self._descriptor, _ADD_FOLDER, ctypes.c_uint64(_READS), _HERE, path
        ):
            return
        for flags in _FOLLOW | _ONLY_TO_COMPARE, _FOLLOW:
            handle = ctypes.create_string_buffer(struct.pack("I", _MAX_HANDLE_BYTES), 8 + _MAX_HANDLE_BYTES)
            if not libc().name_to_handle_at(_HERE, path, handle, ctypes.byref(ctypes.c_int()), flags):
                self._folders.setdefault(_handle_of(handle.raw), folder)
                return

    def take(self) -> Iterator[str]:
        """Yields the paths that were read since the last call."""
        while self._is_open():
            try:
                events, at = os.read(self._descriptor, 1 << 14), 0
            except OSError:
                return
            while at < len(events):
                size, pid = _EVENT.unpack_from(events, at)
                rest, at = events[at + _HANDLE_AT : at + size], at + size
                if pid == os.getpid() and rest and (handle := _handle_of(rest)) in self._folders:
                    yield self._folders[handle] + "/" + os.fsdecode(rest[len(handle) :].partition(b"\0")[0])


def _handle_of(raw: bytes) -> bytes:
    """Returns the file_handle with which some bytes begin."""
    return raw[: 8 + struct.unpack_from("I", raw)[0]]
