"""Keeps a listing of the script's folders up to date, and tells each running step how a path was before it changed."""

import atexit
import fcntl
import hashlib
import os
import re
import stat
import threading
import time
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any, NamedTuple

from .._fork import PerProcess
from . import company, contents, host, names, reads
from .notifier import Notifier, libc
from .versions import descriptors, unwatched

FOLDER, GONE, OTHER = "folder", "gone", "other"
HASH_LENGTH = 20
# A larger file is known by its size, unless a step has written it.
MAX_HASHED_BYTES = 16 << 20
# As maxListed and unlisted in internal/script/workspace.
_MAX_LISTED = 100_000
_UNLISTED = re.compile(r"^__pycache__$|(^|\.)reprise-(job|script)-\d+(-\d+)?$")
# A file system's clock may lag by a tick, or count only whole seconds.
_TICK_NS, _COARSE_TICK_NS = 10_000_000, 2_000_000_000
_BEGAN = time.time_ns() - _TICK_NS
_lstat, _listdir = os.lstat, os.listdir


class Version(NamedTuple):
    mode: int
    size: int
    modified: int
    inode: tuple[int, int]
    changed: int

    @property
    def is_file(self) -> bool:
        return stat.S_ISREG(self.mode)


def version_of(path: str) -> Version | None:
    try:
        it = _lstat(path)
    except OSError:
        return None
    if stat.S_ISDIR(it.st_mode):
        return Version(it.st_mode, 0, 0, (it.st_dev, it.st_ino), 0)
    return Version(it.st_mode, it.st_size, it.st_mtime_ns, (it.st_dev, it.st_ino), it.st_ctime_ns)


def is_hash(state: str | None) -> bool:
    return bool(state and len(state) == HASH_LENGTH and " " not in state)


class Held(NamedTuple):
    """A file that this process has open for writing. It is a log if all its descriptors only add to it."""

    descriptors: list[int]
    is_log: bool
    inode: tuple[int, int]


@dataclass(eq=False)
class Changes:
    """Has the version and the state that each path had, and the paths that have not just grown."""

    before: dict[str, tuple[Version | None, str]] = field(default_factory=dict)
    rewritten: set[str] = field(default_factory=set)


class _Folders(PerProcess):
    def _enter_process(self) -> None:
        if inherited := getattr(self, "_notifier", None):
            inherited.close()
        self._lock = threading.RLock()
        self._notifier: Notifier | None = None
        self._roots: list[str] = []
        self._skipped: set[str] = set()
        self._inside: dict[str, set[str]] = {}
        self._paths: dict[tuple[int, int], str] = {}
        self._states: dict[str, tuple[str, Any]] = {}
        """Has those that are not the baseline's, each with the hash that an addition would go on with."""
        self._unsettled: set[str] = set()
        """Has the files that may change without getting another version."""
        self._open: dict[tuple[int, int], set[int]] = {}
        self._parked: dict[tuple[int, int], int] = {}
        self._programs = 0
        self.versions: dict[str, Version] = {}
        self.held: dict[str, Held] = {}
        self.watches: list[Changes] = []
        self.is_blind = any(each["blind"] for each in names.SETTING.get("roots", ()))

    @contextmanager
    def looked_at(self, *, is_restored: bool = False) -> Iterator[None]:
        """Brings the listing up to date, and keeps it so for the caller."""
        names.flush()
        if libc():
            libc().fflush(None)
        with self._lock, unwatched():
            if not self.is_blind:
                self._look(is_restored=is_restored)
            yield

    def _look(self, *, is_restored: bool) -> None:
        self._open, heard = descriptors(), None
        if is_first := not self._roots:
            self._begin()
        elif self._notifier:
            try:
                heard = self._notifier.take(lambda path: version_of(path) == self.versions.get(path))
            except OSError:  # The script has closed it.
                self._notifier = None
        suspects = dict.fromkeys(self._unsettled, False) | (heard or {})
        self._unsettled.clear()
        self._refresh([*self._roots] if heard is None else [*suspects], suspects, is_first=is_first)
        self._find_held()
        for path in heard or ():  # Publishing then clears what an earlier start has left under that name.
            if path not in self.versions and not is_restored and (root := names.root_of(path)) and root.original:
                root.note(names.CHANGES, path)
        self._programs = company.programs_ended()
        names.rewritten.clear()

    def _begin(self) -> None:
        homes = {os.path.realpath(each) for each in contents.homes or [os.curdir]}
        self._roots = [each for each in homes if not any(names.is_within(each, other) for other in homes - {each})]
        self._roots += [each for each in homes if each not in self._roots and "reprise-job-" in each]
        self._notifier = Notifier.open()
        if names.SETTING:
            self._skipped = set(map(names.decoded, host.tell("file", name="skipped", body={}).get("answer") or ()))

    def _refresh(self, pending: list[str], suspects: dict[str, bool], *, is_first: bool) -> None:
        """Looks at some paths, and at all that lies or lay in them."""
        while pending and not self.is_blind:
            folder, _, name = (path := pending.pop()).rpartition("/")
            if path not in self._roots and (path in self._skipped or _UNLISTED.search(name)):
                continue
            old = self.versions.get(path)
            new = version_of(path) if folder in self._inside or path in self._roots else None
            inside = self._inside.pop(path, set())
            if new and stat.S_ISDIR(new.mode):
                self._inside[path] = self._list(path, new)
                inside |= self._inside[path]
            pending += [f"{path}/{each}" for each in inside]
            if new == old and (path not in suspects or not new or not new.is_file):
                continue
            if new:
                self.versions[path], self._paths[new.inode] = new, path
                self._inside.get(folder, set()).add(name)
                self.is_blind = len(self.versions) > _MAX_LISTED + len(self._roots)
            else:
                del self.versions[path]
                self._inside.get(folder, set()).discard(name)
            if not (is_first and new and new.is_file and new.changed < _BEGAN):
                self._compare(path, old, new, was_written=suspects.get(path, False))

    def _list(self, folder: str, it: Version) -> set[str]:
        try:
            if self._notifier and os.access(folder, os.R_OK) and not self._notifier.watch(folder, it.inode[0]):
                self._notifier.close()
                self._notifier = None
            return set(_listdir(folder))
        except OSError:
            return set()

    def _compare(self, path: str, old: Version | None, new: Version | None, *, was_written: bool) -> None:
        before, grew = self._state(path, old) if self.watches else "", False
        known = self._states.pop(path, None)
        looks_same = bool(old and new and old[:3] == new[:3] and (old.inode == new.inode or path in names.BORROWED))
        if new and not new.is_file:
            self._states[path] = _kind_of(path, new), None
        elif new and (known or not looks_same or new.size <= MAX_HASHED_BYTES):
            grew = self._hash(path, old, new, known or (before, None))
        after = self._states.get(path, [GONE])[0]
        # A write through a mapping may leave the time as it was.
        if looks_same and not (before != after if is_hash(before) else was_written):
            return
        for watch in self.watches:
            watch.before.setdefault(path, (old, before))
            if not grew:
                watch.rewritten.add(path)

    def _hash(self, path: str, old: Version | None, new: Version, known: tuple[str, Any]) -> bool:
        """Says whether the file has only grown. Of a long one that Python has only added to, it reads the addition."""
        had = old.size if old and old.is_file and old.inode == new.inode and old.size < new.size else None
        is_log = path in names.appended or (path in self.held and self.held[path].is_log)
        is_log = is_log and path not in names.rewritten and self._programs == company.programs_ended()
        grew, state, whole = is_log and (had is not None or not old), f"size {new.size}", None
        with suppress(OSError):
            if new.size <= MAX_HASHED_BYTES:
                if had and had > 1 << 16 and is_log and known[1]:
                    whole = known[1]
                else:
                    whole = self.digest(path, 0, had or 0)
                    grew = whole.hexdigest()[:HASH_LENGTH] == known[0] if old and is_hash(known[0]) else grew
                state = self.digest(path, had or 0, new.size, whole).hexdigest()[:HASH_LENGTH]
        self._states[path] = state, whole
        tick = _TICK_NS if new.changed % 1_000_000_000 else _COARSE_TICK_NS
        if whole and not self._notifier and new.changed > time.time_ns() - 2 * tick:
            self._unsettled.add(path)
        return grew and (had is not None or not old)

    def _find_held(self) -> None:
        self.held = {}
        for inode, some in self._open.items():
            it = self.versions.get(path := self._paths.get(inode, ""))
            if it and it.is_file and it.inode == inode:
                adds = {each: way for each in some if (way := _only_adds(each, it.size)) is not None}
                if adds:
                    self.held[path] = Held(sorted(adds), all(adds.values()), inode)
        for inode, own in self._parked.copy().items():
            if self._open.get(inode, set()) <= {own} and threading.active_count() == 1:
                os.close(self._parked.pop(inode))
        if updated := [path for path, held in self.held.items() if not held.is_log]:
            maps = None
            with suppress(OSError):
                maps = Path("/proc/self/maps").read_bytes()
            for path in (each for each in updated if maps is None or os.fsencode(each) in maps):
                self._unsettled.add(path)
                if path not in self._states:
                    self._hash(path, None, self.versions[path], ("", None))

    def state(self, path: str) -> str:
        return self._state(path, self.versions.get(path))

    def has_other_name(self, path: str) -> bool:
        with suppress(OSError):
            if (it := self.versions.get(path)) and it.is_file and _lstat(path).st_nlink > 1:
                return sum(each.inode == it.inode for each in self.versions.values()) > 1
        return False

    def is_written(self, path: str) -> bool:
        """Says whether this start has written a file."""
        it = self.versions.get(path)
        return bool(it and it.is_file and it.changed >= _BEGAN)

    def _state(self, path: str, it: Version | None) -> str:
        if not it or path in self._states:
            return self._states[path][0] if it else GONE
        name = os.path.relpath(path, os.path.realpath(contents.homes[0])).encode(errors="replace").decode()
        question = {"paths": names.encoded(path), "name": name, "size": it.size, "modified": it.modified}
        first = host.tell("file", name="first", body=question).get("answer") or ""
        return first[:HASH_LENGTH] or f"size {it.size} at {it.modified}"

    def pieces(self, path: str, start: int, end: int) -> Iterator[bytes]:
        with reads.unheard(path):
            yield from self._pieces(path, start, end)

    def _pieces(self, path: str, start: int, end: int) -> Iterator[bytes]:
        """To close a file would drop the script's locks on it, so that waits until the script has closed it."""
        if not (it := version_of(path)) or not it.is_file:
            raise FileNotFoundError(path)
        if (own := self._parked.get(it.inode)) is None:
            own = os.open(path, os.O_RDONLY | os.O_NONBLOCK)
        try:
            while start < end and (piece := os.pread(own, min(end - start, 1 << 20), start)):
                start += len(piece)
                yield piece
        finally:
            users = (descriptors() if threading.active_count() > 1 else self._open).get(it.inode, set())
            if users - {own} or it.inode in self._parked:
                self._parked[it.inode] = own
            else:
                os.close(own)

    def digest(self, path: str, start: int, end: int, whole: Any = None) -> Any:
        whole = whole or hashlib.sha256()
        for piece in self.pieces(path, start, end):
            whole.update(piece)
        return whole

    def follow_removals(self) -> None:
        """A private copy's programs may make and remove a file that the crash has left in the user's folder."""
        if (not self._roots or self._notifier) and os.getpid() == company.script_pid:
            with self.looked_at():
                pass


def _kind_of(path: str, it: Version) -> str:
    with suppress(OSError):
        return FOLDER if stat.S_ISDIR(it.mode) else "link " + names.encoded(os.readlink(path))[0]  # noqa: PTH115
    return OTHER


def _only_adds(descriptor: int, size: int) -> bool | None:
    """Is None for a descriptor that cannot write."""
    with suppress(OSError):
        if (flags := fcntl.fcntl(descriptor, fcntl.F_GETFL)) & (os.O_WRONLY | os.O_RDWR):
            return bool(flags & os.O_APPEND or (flags & os.O_WRONLY and os.lseek(descriptor, 0, os.SEEK_CUR) == size))
    return None


folders = _Folders()


def install() -> None:
    names.install()
    if any(each.original for each in names.ROOTS):
        names.before_programs.append(folders.follow_removals)
        atexit.register(lambda: folders.follow_removals() if folders.versions else None)
