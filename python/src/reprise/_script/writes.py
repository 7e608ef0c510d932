"""Follows the files that a step writes in the script's folders, so that a resume which skips it has them too."""

import hashlib
import os
import re
import stat
import sys
import threading
import time
from collections.abc import Callable, Iterable, Iterator
from contextlib import contextmanager, suppress
from functools import cache, lru_cache
from io import BufferedReader
from pathlib import Path
from typing import IO, Any, Literal

from .._wire import Json
from . import contents, host
from .hooks import wrap
from .strands import MAIN, here

# A step's result keeps so much of what it wrote. Without the rest, it runs again.
_MAX_KEPT_BYTES = 1 << 20
# Each event has how many of its first arguments are paths.
_CHANGES = {"open": 1, "os.rename": 2, "os.link": 2, "os.symlink": 2, "shutil.rmtree": 1, "sqlite3.connect": 1}
_CHANGES |= {"os.remove": 1, "os.truncate": 1, "os.mkdir": 1, "os.rmdir": 1}
_STARTS = ("subprocess.Popen", "os.system")
EVENTS = {*_CHANGES, *_STARTS}
# These may look at a file without naming it.
_ANY_USE = {*_STARTS, "os.fork", "os.posix_spawn", "os.listdir", "os.scandir"}
# Two runs of a step that leave the same file may differ in these.
_APART = {"at": None, "id": None, "updates": None, "base": None}
_FOLDER, _GONE = "folder", "gone"
# A file system's clock may lag by a tick.
_TICK_NS = 10_000_000
_BEGAN = time.time_ns() - _TICK_NS

_watches: list["Watch"] = []
_found: dict[Path, int] = {}
"""Has the time at which each file had last been changed when this start began, or -1 if this start has made it."""
_origins: dict[str, str] = {}
_unread: dict[Path, str] = {}
"""Has the id of each version of a file that a step has written and not kept, until something looks at it."""
_bases: dict[Path, str] = {}
"""Has the mark of each file that a step has written anew. The next step that builds on the file records it."""
_ahead: set[Path] = set()
"""Has the files that the script had already rewritten since a skipped step added to them."""
_put: dict[Path, object] = {}
"""Has the version of each file whose whole content this start has put back."""


class _Looking(threading.local):
    is_on = False
    """Says that what the thread opens is this module's own doing."""


_looking = _Looking()


@contextmanager
def _opened(path: Path, start: int | None) -> Iterator[BufferedReader]:
    _looking.is_on = True
    try:
        with path.open("rb") as file:
            file.seek(start or 0)
            yield file
    finally:
        _looking.is_on = False


def changed_by(event: str, args: tuple[Any, ...]) -> list[str]:
    """Returns the paths that an audited call is about to change."""
    if event not in _CHANGES or (event == "open" and not args[2] & (os.O_WRONLY | os.O_RDWR | os.O_CREAT)):
        return []
    if event in ("os.remove", "os.rmdir") and args[1] not in (None, -1):  # as for each file of shutil.rmtree
        return []
    return [os.fsdecode(each) for each in args[: _CHANGES[event]] if isinstance(each, str | bytes | os.PathLike)]


def command_of(event: str, args: tuple[Any, ...]) -> list[str]:
    """Returns the words of a program that an audited call starts. Only those say which files it uses."""
    if event not in _STARTS:
        return []
    words = args[:1] if event == "os.system" else args[1]
    return re.findall(r"[^\s=<>|&;'\"]+|>+|[|&;]", " ".join(map(os.fsdecode, words)))


def _version(path: Path) -> tuple[int, ...] | None:
    """Begins with the size."""
    with suppress(OSError, ValueError):
        found = path.lstat()
        return () if stat.S_ISDIR(found.st_mode) else (found.st_size, found.st_ino, found.st_mtime_ns, found.st_mode)
    return None


def _state(path: Path, start: int | None, size: int) -> str:
    """Describes a path, or if there is a start, so many bytes from there."""
    if not (version := _version(path)):
        return _GONE if version is None else _FOLDER
    with suppress(OSError):
        if stat.S_ISREG(version[-1]):
            hash_of = _hash if version[2] < _BEGAN else _hash.__wrapped__
            return hash_of(path, start, 0 if start is None else size, version)
    return "other"


@lru_cache(64)
def _hash(path: Path, start: int | None, size: int, _version: object) -> str:
    with _opened(path, start) as file:
        whole = hashlib.file_digest(file, "sha256") if start is None else hashlib.sha256(file.read(size))
    return whole.hexdigest()[:20]


class Watch:
    def __init__(self, strand: str, additions: list[Json]) -> None:
        """The ``additions`` are what the step appended when it ran before, and its files still have."""
        self.strand, self._additions = strand + "/", additions
        self._before: dict[Path, tuple[int, tuple[int, ...] | None]] = {}
        """Has the number of each path's home, and its version."""
        self._rewritten: set[Path] = set()
        self._opened: set[Path] = set()
        self._updated: set[Path] = set()
        """Has those whose new content may build on the old."""

    def note(self, given: str, how: str) -> None:
        """The step ``reads`` it, ``opens`` it anew, ``appends`` to it, ``updates`` it, or may ``change`` it anyhow."""
        path = Path(os.path.abspath(given))  # noqa: PTH100
        if how in ("reads", "updates") and path not in self._opened:
            self._updated.add(path)
        homes = [n for n, home in enumerate(contents.homes) if how != "reads" and path.is_relative_to(home)]
        if not homes:
            return
        home = max(homes, key=lambda n: len(contents.homes[n])) if Path(given).is_absolute() else homes[-1]
        # Libraries keep caches and credentials in hidden folders.
        if not any(each.startswith((".", "__pycache__")) for each in path.relative_to(contents.homes[home]).parts):
            self._before.setdefault(path, (home, _version(path)))
            if how != "appends":
                self._rewritten.add(path)
            if how == "opens":
                self._opened.add(path)

    def _changed(self) -> Iterator[tuple[int, Path, int | None]]:
        """Yields each path with its home, and where an addition to it starts."""
        found = dict(self._before)
        for path, (home, before) in self._before.items():
            if before is None and _version(path) == ():
                found |= {each: (home, None) for each in path.rglob("*") if each not in found}
        for path, (home, before) in sorted(found.items()):
            if (now := _version(path)) != before or (now and path in self._opened):
                appends = now and path in self._before and path not in self._rewritten
                yield home, path, (before or [0])[0] if appends else None

    def effects(self, *, is_alone: bool) -> tuple[list[Json], list[bytes]]:
        """Returns each change, and the content of those that are ``kept``. Others' additions would mix with its own."""
        changes, kept, room = [], [], _MAX_KEPT_BYTES
        for home, path, start in self._changed():
            version = _version(path)
            size, mode = (version[0] - (start or 0), version[-1]) if version else (0, 0)
            name = os.fsencode(path.relative_to(contents.homes[home])).decode("latin-1")
            change: Json = {"home": home, "name": name, "start": start, "size": size, "mode": mode}
            change |= {"state": _state(path, start, size), "at": version[2] if version else time.time_ns() - _TICK_NS}
            change |= {"updates": True} if path in self._updated else {}
            if path in _bases and (start or path in self._updated):
                change["base"] = _bases[path]
            with suppress(OSError):
                if change["state"] == _FOLDER:
                    kept.append(b"")
                    change["kept"] = True
                elif stat.S_ISREG(mode) and 0 <= size <= room and (is_alone or start is None):
                    with _opened(path, start) as file:
                        kept.append(file.read(size))
                    change["kept"], room = True, room - size
            if is_alone and start is None and stat.S_ISREG(mode) and "kept" not in change:
                change["id"] = host.digest(f"{self.strand} {name} {change['state']}").hex()[:20]
            changes.append(self._once(change, path) if is_alone and start else change)
            _follow(change)
        return changes, kept

    def _once(self, addition: Json, path: Path) -> Json:
        """Takes an addition back if the file has it from the time before."""
        for earlier in self._additions:
            if are_alike([earlier], [addition | {"start": earlier["start"]}]):
                os.truncate(path, addition["start"])
                return earlier
        return addition


@contextmanager
def watched(strand: str, logs: Iterable[IO[Any]], databases: Iterable[str], wrote: Iterable[Json]) -> Iterator[Watch]:
    """The ``logs`` are open for appending, and have been flushed. A step that runs again ``wrote`` something before."""
    listen()
    watch = Watch(strand, [each for each in wrote if each["start"] is not None and _is_there(each)])
    for file in logs:
        watch.note(file.name, "appends")
    for path in databases:
        watch.note(path, "updates")
    _watches.append(watch)
    try:
        yield watch
    finally:
        _watches.remove(watch)


def are_alike(changes: Iterable[Json], others: Iterable[Json]) -> bool:
    return [each | _APART for each in changes] == [each | _APART for each in others]


def _path_of(change: Json) -> Path:
    return Path(contents.homes[change["home"]], os.fsdecode(change["name"].encode("latin-1")))


def _is_there(change: Json) -> bool:
    return bool(_state(_path_of(change), change["start"], change["size"]) == change["state"])


def _origin(state: str) -> str:
    """Says whether a file's content is that of an ``input``, or what a recorded ``step`` left."""
    if state not in _origins:
        _origins[state] = host.tell("origin", name=state)["answer"]
    return _origins[state]


def _is_left_over(path: Path, since: int) -> bool:
    """Says whether a file had been changed at that time or later when this start began, and has not been made anew."""
    if path not in _found:
        version = _version(path)
        is_old = version and version[2] < _BEGAN and stat.S_ISREG(version[-1])
        _found[path] = version[2] if version and is_old and _origin(_state(path, None, 0)) != "input" else -1
    return _found[path] >= since


def _mark(change: Json) -> str:
    return host.digest(f"{change['name']} {change['state']}").hex()[:20]


def _is_built_on(change: Json) -> bool:
    """Says whether a later step has added to the file, or updated one that is too large to put back."""
    begins_so = _state(_path_of(change), 0, change["size"]) == change["state"] if change.get("kept") else True
    return begins_so and _origin(_mark(change)) == "step"


def _remedy(change: Json) -> Literal["none", "restore", "run"]:
    """Says what a file needs if its step is to be skipped. Nothing is overwritten that may be another job's work."""
    path, start, is_kept = _path_of(change), change["start"], change.get("kept")
    if "id" in change and _superseded(change["id"]):
        return "none"
    if (state := _state(path, start, change["size"])) == change["state"]:
        return "none"
    version = _version(path)
    is_put = bool(version) and _put.get(path) == version
    if change["state"] == _GONE and version:
        return "restore" if is_put else "none" if _is_left_over(path, change["at"]) else "run"
    if start is not None and version and _is_left_over(path, change["at"]) and (path in _ahead or version[0] != start):
        _ahead.add(path)
        return "none"
    if start is not None or state in (_GONE, _FOLDER) or not stat.S_ISREG(change["mode"]):
        return "restore" if is_kept else "run"
    is_later, updates = _is_left_over(path, change["at"]), change.get("updates")
    if is_kept and (is_put or not (is_later or updates) or _origin(state) == "step"):
        return "restore"
    return "none" if is_later and (updates or _is_built_on(change)) else "run"


def _superseded(version: str, **answer: bool) -> bool:
    """Asks or tells the record whether a version of a file was replaced before anything had looked at it."""
    return bool(host.ask("order", None, (f"{MAIN}/file:{version}", 0), **answer).answer)


def _follow(change: Json) -> None:
    _origins.setdefault(change["state"], "step")
    _unread.pop(path := _path_of(change), None)
    _bases.pop(path, None)
    if change["start"] is None and stat.S_ISREG(change["mode"]) and not change.get("updates"):
        _bases[path] = _mark(change)
    if "id" in change:
        _listen_to_probes()
        _unread[path] = change["id"]


def _probe(probe: Callable[..., Any], path: Any, *args: Any, **keywords: Any) -> Any:
    if _unread and isinstance(path, str | bytes | os.PathLike):
        _unread.pop(Path(os.path.abspath(os.fsdecode(path))), None)  # noqa: PTH100
    return probe(path, *args, **keywords)


@cache
def _listen_to_probes() -> None:
    listen()
    for name in "stat", "access":
        wrap(os, name, _probe)


def lacking(changes: Iterable[Json]) -> str:
    """Names a file that is not as a step left it, and that only the step can make so."""
    return next((str(each["name"]) for each in changes if _remedy(each) == "run"), "")


def restore(changes: Iterable[Json], kept: Iterable[bytes]) -> None:
    contents_kept = iter(kept)
    for change in changes:
        content, path = next(contents_kept) if change.get("kept") else b"", _path_of(change)
        if (remedy := _remedy(change)) == "restore" and change["state"] == _GONE:
            path.unlink()
        elif remedy == "restore":
            (path if change["state"] == _FOLDER else path.parent).mkdir(parents=True, exist_ok=True)
            if change["state"] != _FOLDER:
                before = _version(path)
                with path.open("wb" if change["start"] is None else "ab") as file:
                    file.write(content)
                path.chmod(stat.S_IMODE(change["mode"]) | stat.S_IWUSR)
                _found[path] = -1
                if change["start"] is None or not (before and before[0]) or _put.get(path) == before:
                    _put[path] = _version(path)
        _follow(change)


def _use_of(event: str, args: tuple[Any, ...]) -> str:
    if event != "open":
        return "updates" if event == "sqlite3.connect" else "change"
    if not args[2] & (os.O_WRONLY | os.O_RDWR | os.O_CREAT):
        return "reads"
    return "appends" if args[2] & os.O_APPEND else "opens" if args[2] & (os.O_TRUNC | os.O_EXCL) else "updates"


def _audit(event: str, args: tuple[Any, ...]) -> None:
    if event in _ANY_USE:
        _unread.clear()
    if event not in EVENTS or _looking.is_on:
        return
    how, paths = _use_of(event, args), changed_by(event, args) or command_of(event, args)
    if how == "reads" and (_watches or _unread) and isinstance(args[0], str | bytes | os.PathLike):
        paths = [os.fsdecode(args[0])]
    watches = [each for each in _watches if here.strand and f"{here.strand.name}/".startswith(each.strand)]
    for before, given in zip(["", *paths], paths, strict=False):
        with suppress(OSError, ValueError):  # The call itself says what is wrong with it.
            path, use = Path(os.path.abspath(given)), "appends" if before == ">>" else how  # noqa: PTH100
            is_replaced = use == "opens" or (event == "os.rename" and given != paths[0])
            if (version := _unread.pop(path, None)) and is_replaced and here.strand and not host.SETTING["helps"]:
                _superseded(version, body=True)
            if host.SETTING["resumes"] and use == "updates":
                _is_left_over(path, 0)  # It is about to get another time.
            elif host.SETTING["resumes"] and use in ("opens", "change"):
                _found[path] = -1
            for watch in watches:
                watch.note(given, use)


@cache
def listen() -> None:
    """A job's first start waits with it for the first step, since a hook slows all code a little."""
    sys.addaudithook(_audit)
