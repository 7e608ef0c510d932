"""Has each line that the script adds to a text file outside its copy get there once, however often the job starts.

Nothing in such a file is ever cut or rewritten, as others may add to it too. The user's cache notes where each of the
job's writes went, by *stretch*: what a strand does between two of its requests. A resume holds back the writes of a
stretch while they repeat what the file still has of it. If they turn out to be other lines, it adds them after all.
"""

import atexit
import io
import json
import os
import re
import threading
import weakref
from bisect import bisect
from collections.abc import Callable
from contextlib import suppress
from dataclasses import dataclass, field
from functools import partial
from pathlib import Path
from typing import Any, NamedTuple
from zlib import crc32

from .._fork import PerProcess
from . import host, strands
from .effects import STORE
from .versions import unwatched

# Times, and measures of them, differ in each start.
_READING = re.compile(rb" *-?\d+\.\d+(e[-+]?\d+)?|\d{4}-\d\d-\d\d|\d\d?:\d\d:\d\d([.,]\d{3,})?|\d{10,}")
_WROTE, _MOVED, _ENDED, _ANEW = "wrote", "moved", "ended", "anew"
_MAX_KEPT_BYTES = 16 << 20
_START = host.digest(host.START).hex()[:8]

may_skip_work: set[str] = set()
"""Has the files that an earlier start has changed, and this one has read before it changed them."""


class _Write(NamedTuple):
    at: int
    size: int
    check: int
    text: str = ""
    """Is kept only in a step, as Latin-1."""

    def read(self, reader: int) -> bytes | None:
        data = os.pread(reader, self.size, self.at)
        return data if (len(data), crc32(data)) == (self.size, self.check) else None


@dataclass
class _Past:
    """What earlier starts wrote in a stretch. It ``has_ended`` if one of them got beyond that."""

    writes: list[_Write] = field(default_factory=list)
    has_ended: bool = False
    is_met: bool = False
    """A strand that is entered twice stands for it only once."""


def _journal(path: str) -> str:
    return f"{STORE}/rows-{host.digest(ascii(path)).hex()[:32]}"


def _note(path: str, key: str, *what: object) -> None:
    with suppress(OSError), unwatched():  # Without it, a resume adds those lines again.
        _add(_journal(path), b"\n" + json.dumps([_START, key, *what]).encode(), os.O_CREAT)


def _add(path: str, data: bytes, flags: int = 0) -> _Write:
    descriptor = os.open(path, os.O_WRONLY | os.O_APPEND | flags, 0o666)
    try:
        return _write(descriptor, data)
    finally:
        os.close(descriptor)


def _write(descriptor: int, data: bytes) -> _Write:
    rest = memoryview(data)
    while rest:
        rest = rest[os.write(descriptor, rest) :]
    return _Write(os.lseek(descriptor, 0, os.SEEK_CUR) - len(data), len(data), crc32(data))


def _read_journal(path: str) -> dict[str, _Past]:
    pasts: dict[str, _Past] = {}
    with suppress(OSError), unwatched(), Path(_journal(path)).open("rb") as journal:
        for line in journal:
            with suppress(ValueError):  # A crash has cut it short.
                start, key, what, *write = json.loads(line)
                if start == _START:
                    continue
                past = pasts[key] = _Past() if what == _ANEW else pasts.get(key) or _Past()
                past.has_ended = what == _ENDED
                if what == _MOVED:
                    del past.writes[-1:]
                if write:
                    past.writes.append(_Write(*write))
    return pasts


def warn(path: str) -> None:
    what = f"This start may repeat lines, as an earlier start has added to {path}, outside the script's folders."
    host.tell("note", name=what.encode(errors="replace").decode())


class _Stretch:
    """One stretch of one file, in this start."""

    def __init__(self, path: str, key: str, past: _Past | None, reader: int | None) -> None:
        self.path, self.key = path, key
        self._held: list[bytes] = []
        self._earlier, self._at, self._header = b"", 0, 0
        self._last: _Write | None = None
        self._ignores_readings = False
        if not past or past.is_met or reader is None:
            return
        past.is_met = True
        found = {each: data for each in past.writes if (data := each.read(reader)) is not None}
        if not found or path in may_skip_work:
            self._begin_anew(warns=bool(found))
            return
        # In a stretch that was cut short, or in a script with checkpoints of its own, other numbers may be other rows.
        self._ignores_readings = past.has_ended and len(found) == len(past.writes) and not may_skip_work
        self._earlier, self._last = self._plain(b"".join(found.values())), [*found][-1]
        if next(iter(found)).at == 0:  # Only a script that finds no file writes its header.
            self._header = self._earlier.find(b"\n") + 1

    def _plain(self, data: bytes) -> bytes:
        return _READING.sub(b"\0", data) if self._ignores_readings else data

    def _begin_anew(self, *, warns: bool) -> None:
        self._earlier, self._held = b"", []
        _note(self.path, self.key, _ANEW)
        if warns:
            warn(self.path)

    def due(self, data: bytes, reader: int | None) -> bytes:
        """Returns what the file is to get for a write."""
        if self._earlier and (reader is None or not self._last or self._last.read(reader) is None):
            self._begin_anew(warns=False)  # The file has been emptied or replaced, with all that was held.
        if not self._earlier:
            return data
        plain = self._plain(data)
        for at in [self._at] if self._held else [0, self._header]:
            same = self._earlier[at : at + len(plain)]
            if plain == same and at + len(same) < len(self._earlier):
                self._at = at + len(same)
                self._held.append(data)
                return b""
            if plain == same or (same and plain.startswith(same) and not self._ignores_readings):
                self._earlier, self._held = b"", []
                return b"" if plain == same else data[len(same) :]
        data = b"".join([*self._held, data])
        self._begin_anew(warns=True)
        return data

    def end(self, *, is_whole: bool) -> None:
        if data := b"".join(self._held):
            with suppress(OSError), unwatched(), Path(self.path).open("rb") as file:
                is_there = self._last and self._last.read(file.fileno()) is not None
                self._begin_anew(warns=bool(is_there))
                if is_there:
                    _note(self.path, self.key, _WROTE, *_add(self.path, data))
        if is_whole:
            _note(self.path, self.key, _ENDED)


class _Rows(PerProcess):
    def __init__(self) -> None:
        self._files: weakref.WeakSet[Any] = weakref.WeakSet()
        self._pasts: dict[str, dict[str, _Past]] = {}
        self._sorted: dict[str, list[str]] = {}
        self._is_over, self._room = False, _MAX_KEPT_BYTES
        self.steps: list[None] = []
        """Has an item for each that is running."""
        super().__init__()

    def _enter_process(self) -> None:
        self._lock = threading.RLock()
        self._stretches: dict[str, dict[str, _Stretch]] = {}
        """Has those of each strand, by path."""

    def _past(self, path: str) -> dict[str, _Past]:
        if path not in self._pasts:
            self._pasts[path] = _read_journal(path)
        return self._pasts[path]

    def known_bytes(self, path: str) -> int:
        """Says how much earlier starts have added in this way."""
        return sum(write.size for past in self._past(path).values() for write in past.writes)

    def follow(self, file: Any, path: str) -> None:
        """Takes over the writes below a text file's buffers. Its type stays, and it closes when it is dropped."""
        raw, reader = file.buffer.raw, None
        with suppress(OSError), unwatched():
            if self._past(path):  # To close it any sooner would drop the script's locks.
                closing: Any = weakref.finalize(raw, os.close, reader := os.open(path, os.O_RDONLY))
                closing.atexit = False
        raw.write = partial(self._write, weakref.ref(raw), raw.fileno(), path, reader)
        for name in ("readall", "readinto") if reader is not None and file.readable() else ():
            setattr(raw, name, partial(self._read, weakref.ref(raw), name, path))
        self._files.add(file)

    def _read(self, raw: Callable[[], Any], name: str, path: str, *args: Any) -> Any:
        may_skip_work.add(path)
        return getattr(io.FileIO, name)(raw(), *args)

    def _write(self, raw: Callable[[], Any], descriptor: int, path: str, reader: int | None, given: Any) -> int:
        data, strand = bytes(given), strands.here.strand
        if self._is_over or not strand:
            return os.write(descriptor, data)
        with self._lock, unwatched():
            own = self._stretches.setdefault(strand.name, {})
            if raw() is None and reader is not None:  # The collector closes the file, and has closed the reader.
                with Path(path).open("rb") as file:
                    return self._write(lambda: file, descriptor, path, file.fileno(), data)
            if path not in own:
                key = f"{strand.name} {strand.requests}"
                own[path] = _Stretch(path, key, self._past(path).get(key), reader)
            if due := own[path].due(data, reader):
                # The note comes first, since a resume checks it against the file.
                text = due.decode("latin-1") if self.steps and len(due) <= self._room else ""
                self._room -= len(text)
                meant = _Write(os.fstat(descriptor).st_size, len(due), crc32(due), text)
                _note(path, own[path].key, _WROTE, *meant)
                if (done := _write(descriptor, due)._replace(text=text)) != meant:
                    _note(path, own[path].key, _MOVED, *done)
        return len(data)

    def _within(self, step: str, path: str) -> dict[str, _Past]:
        keys = self._sorted.get(path) or self._sorted.setdefault(path, sorted(self._past(path)))
        near = keys[bisect(keys, step + " ") : bisect(keys, step + "0")]  # A space and a slash sort before that.
        return {key: self._past(path)[key] for key in near if key[len(step)] in " /"}

    def can_put_back(self, step: str, path: str) -> bool:
        return all(write.text for past in self._within(step, path).values() for write in past.writes)

    def put_back(self, step: str, path: str) -> None:
        """Adds a skipped step's lines to a file that this start has emptied."""
        own = self._within(step, path)
        with unwatched():
            for key in own:
                _note(path, key, _ANEW)
            for write, key in sorted((write, key) for key, past in own.items() for write in past.writes):
                done = _add(path, write.text.encode("latin-1"), os.O_CREAT)
                _note(path, key, _WROTE, *done._replace(text=write.text))

    def _flush(self) -> None:
        with suppress(RuntimeError):  # Another thread has opened one.
            for file in [*self._files]:
                with suppress(OSError, ValueError, RuntimeError):  # It is closed, or its own next write fails.
                    file.flush()

    def end_stretch(self, strand: strands.Strand, is_whole: bool) -> None:
        self._flush()
        if strand.name in self._stretches:
            with self._lock:
                for each in self._stretches.pop(strand.name, {}).values():
                    each.end(is_whole=is_whole)

    def end_all(self) -> None:
        self._flush()
        with self._lock:
            self._is_over = True
            for each in [each for own in self._stretches.values() for each in own.values()]:
                each.end(is_whole=False)


rows = _Rows()


def install() -> None:
    strands.after_stretch.append(rows.end_stretch)
    atexit.register(rows.end_all)
