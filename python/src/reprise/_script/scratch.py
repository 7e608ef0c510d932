"""Keeps what a step has made of a sandbox's scratch files, so that a resume can skip it. See scratch.go.

The step's entry has the hash of a file as its ``scratch``. That has a salt and the changes, and then their contents.
Whatever cannot be kept or put back in full leaves the step to run again, as strays.py has it.
"""

import fcntl
import hashlib
import os
import pickle
import secrets
import shutil
import stat
import tempfile
import time
from collections.abc import Iterator
from contextlib import ExitStack, suppress
from itertools import islice
from pathlib import Path
from typing import IO, NamedTuple

from .._wire import Json
from . import company, contents, host, names, sandbox, strays
from .folders import Version, version_of
from .restoring import fresh_times
from .versions import descriptors, unwatched

_MAX_FILES, _MAX_BYTES = 1000, 16 << 20
# A file system's clock may lag so much.
_TICK_NS = 20_000_000

_last: dict[str, tuple[int, bytes]] = {}
"""Has the size and hash with which each file was last kept, so that only a log's new lines need be."""


class _Change(NamedTuple):
    path: str
    found: tuple[int, int] | None
    """The kind and size that it had."""
    left: Version | None
    link: str = ""
    start: tuple[int, bytes] = (0, b"")
    """The size and hash of a beginning that is not kept."""


def _listing() -> dict[str, Version] | None:
    homes = [os.path.realpath(each) for each in contents.homes]
    paths = (path for top in sandbox.SCRATCH for path in sandbox.paths_within(Path(top), hidden=True))
    with suppress(OSError), unwatched():
        if len(listed := [*map(str, islice(paths, _MAX_FILES))]) < _MAX_FILES:
            outer = (path for path in listed if not any(names.is_within(path, home) for home in homes))
            return {path: it for path in outer if (it := version_of(path))}
    return None


def _outline(it: Version | None) -> tuple[int, int] | None:
    return it and (stat.S_IFMT(it.mode), it.size)


def _pieces(file: IO[bytes], size: int) -> Iterator[bytes]:
    while size and (piece := file.read(min(size, 1 << 16))):
        size -= len(piece)
        yield piece


def _hash(path: str, size: int) -> bytes:
    whole = hashlib.sha256()
    with Path(path).open("rb") as file:
        for piece in _pieces(file, size):
            whole.update(piece)
    return whole.digest()


def _is_held(it: Version | None, *, by_any: bool) -> bool:
    """A descriptor that only adds to a file stays right whatever is written there."""
    some = descriptors().get(it.inode, ()) if it else ()
    return any(by_any or not fcntl.fcntl(each, fcntl.F_GETFL) & os.O_APPEND for each in some)


class Watch:
    """Begins just before a step."""

    def __init__(self) -> None:
        self._found = None
        if host.SETTING["isolated"] and not host.SETTING.get("helps"):
            names.flush()
            self._found = _listing()
        self._others, self._began = self._found is not None and company.progress(), time.time_ns()

    def keep(self, *, has_stray: bool) -> Json:
        """Returns what the step's entry gets. Libraries' caches alone are not worth keeping."""
        if self._found is None or self._others != company.progress() or (now := _listing()) is None:
            return {}
        paths = sorted(path for path in {*self._found, *now} if self._found.get(path) != now.get(path))
        paths = [path for path in paths if not strays.is_librarys(path)]
        if not has_stray and all(path.startswith(tuple(f"{top}/." for top in sandbox.SCRATCH)) for path in paths):
            return {}
        with suppress(OSError), unwatched():
            changes = [self._change(path, self._found.get(path), now.get(path)) for path in paths]
            if sum(map(_kept_size, changes)) <= _MAX_BYTES and (name := self._store(changes)):
                return {"scratch": name}
        return {}

    def _change(self, path: str, old: Version | None, new: Version | None) -> _Change:
        """Raises OSError if only the step can make it."""
        change, is_replaced = _Change(path, _outline(old), new), bool(old and (not new or old.inode != new.inode))
        if is_replaced and _is_held(old, by_any=True):
            raise OSError(f"{path} stays open")
        if not new or stat.S_ISDIR(new.mode):
            return change
        if stat.S_ISLNK(new.mode):
            return change._replace(link=str(os.readlink(path)))  # noqa: PTH115
        if not new.is_file or new.size > _MAX_BYTES or Path(path).stat().st_nlink > 1 or _is_held(new, by_any=False):
            raise OSError(f"{path} is more than its bytes")
        start, _last[path] = _last.get(path), (new.size, _hash(path, new.size))
        has_grown = start and old and not is_replaced and _hash(path, start[0]) == start[1]
        return change._replace(start=start) if start and has_grown else change

    def _store(self, changes: list[_Change]) -> str | None:
        with tempfile.TemporaryFile() as kept:
            pickle.dump((secrets.token_bytes(16), self._began - _TICK_NS, [*map(tuple, changes)]), kept)
            for change in filter(_kept_size, changes):
                with Path(change.path).open("rb") as file:
                    file.seek(change.start[0])
                    kept.writelines(_pieces(file, _kept_size(change)))
            kept.flush()
            return host.tell("scratch", kept).get("answer")


def _kept_size(change: _Change) -> int:
    return change.left.size - change.start[0] if change.left and change.left.is_file else 0


class Plan(NamedTuple):
    contents: IO[bytes]
    changes: list[_Change]
    began: int
    """A file with an earlier time has got that from elsewhere, as a faithful copy has."""

    def carry_out(self) -> None:
        try:
            with self.contents, unwatched():
                for change in reversed(self.changes):
                    _clear(change)
                for change in self.changes:
                    _put(change, self.contents)
                left = {change.path: change.left for change in reversed(self.changes) if change.left}
                times = fresh_times(it.modified for it in left.values() if it.modified >= self.began)
                for path, it in left.items():
                    if not stat.S_ISLNK(it.mode):
                        Path(path).chmod(stat.S_IMODE(it.mode))
                    if not stat.S_ISDIR(it.mode):
                        os.utime(path, ns=(times.get(it.modified, it.modified),) * 2, follow_symlinks=False)
        except OSError as error:  # The script would take it for the step's own.
            names.stop(f"a skipped step's scratch files cannot be put back: {error}")


def plan(answer: Json) -> Plan | None:
    """Is None unless the scratch files are as the step found them, and its changes are at hand."""
    if "scratch" not in answer:
        return None
    names.flush()
    with suppress(OSError), unwatched(), ExitStack() as closing:
        kept = closing.enter_context(tempfile.TemporaryFile())
        if host.tell("scratch", kept, name=answer["scratch"]).get("answer"):
            kept.seek(0)
            _, began, listed = pickle.load(kept)
            changes = [_Change(*each) for each in listed]
            changed = {each.path for each in changes}
            if all(_fits(each, changed) for each in changes):
                closing.pop_all()
                return Plan(kept, changes, began)
    return None


def _fits(change: _Change, changed: set[str]) -> bool:
    path, now, (size, beginning) = Path(change.path), version_of(change.path), change.start
    if _outline(now) != change.found or _is_held(now, by_any=not _kept_size(change)):
        return False
    if not (os.access(path.parent, os.W_OK) if path.parent.is_dir() else str(path.parent) in changed):
        return False
    is_rewritten = now and now.is_file and change.left and change.left.is_file
    if is_rewritten and (path.stat().st_nlink > 1 or not os.access(path, os.W_OK)):
        return False
    return not size or _hash(change.path, size) == beginning


def _clear(change: _Change) -> None:
    path, kind = Path(change.path), change.found and change.found[0]
    if kind == stat.S_IFDIR and not (change.left and stat.S_ISDIR(change.left.mode)):
        shutil.rmtree(path)
    elif kind and kind != stat.S_IFDIR and not (kind == stat.S_IFREG and change.left and change.left.is_file):
        path.unlink()


def _put(change: _Change, source: IO[bytes]) -> None:
    path = Path(change.path)
    if change.link:
        path.symlink_to(change.link)
    elif change.left and not change.left.is_file:
        path.mkdir(exist_ok=True)
    elif change.left:
        with path.open("ab") as file:
            file.truncate(change.start[0])
            file.writelines(_pieces(source, _kept_size(change)))
