"""Follows the files that a step writes in the script's folders, so that a resume which skips it has them too."""

import hashlib
import os
import re
import stat
import sys
from collections.abc import Iterable, Iterator
from contextlib import contextmanager, suppress
from functools import cache
from pathlib import Path
from typing import IO, Any

from .._wire import Json
from . import contents
from .strands import here

# A step's result keeps so much of what it wrote. Without the rest, it runs again.
_MAX_KEPT_BYTES = 1 << 20
# Each event has how many of its first arguments are paths.
_CHANGES = {"open": 1, "os.rename": 2, "os.link": 2, "os.symlink": 2, "shutil.rmtree": 1, "sqlite3.connect": 1}
_CHANGES |= {"os.remove": 1, "os.truncate": 1, "os.mkdir": 1, "os.rmdir": 1}
_STARTS = ("subprocess.Popen", "os.system")
EVENTS = {*_CHANGES, *_STARTS}
_FOLDER, _GONE = "folder", "gone"

_watches: list["Watch"] = []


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
            with path.open("rb") as file:
                file.seek(start or 0)
                whole = hashlib.file_digest(file, "sha256") if start is None else hashlib.sha256(file.read(size))
                return whole.hexdigest()[:20]
    return "other"


class Watch:
    def __init__(self, strand: str) -> None:
        self.strand = strand + "/"
        self._before: dict[Path, tuple[int, tuple[int, ...] | None]] = {}
        """Has the number of each path's home, and its version."""
        self._rewritten: set[Path] = set()
        self._opened: set[Path] = set()

    def note(self, given: str, how: str) -> None:
        """The step ``opens`` it to write, ``appends`` to it, or may ``change`` it in any way."""
        path = Path(os.path.abspath(given))  # noqa: PTH100
        homes = [n for n, home in enumerate(contents.homes) if path.is_relative_to(home)]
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
            change["state"] = _state(path, start, size)
            with suppress(OSError):
                if change["state"] == _FOLDER:
                    kept.append(b"")
                    change["kept"] = True
                elif stat.S_ISREG(mode) and 0 <= size <= room and (is_alone or start is None):
                    with path.open("rb") as file:
                        file.seek(start or 0)
                        kept.append(file.read(size))
                    change["kept"], room = True, room - size
            changes.append(change)
        return changes, kept


@contextmanager
def watched(strand: str, files: Iterable[IO[Any]]) -> Iterator[Watch]:
    """The ``files`` are open for appending, and have been flushed."""
    _listen()
    watch = Watch(strand)
    for file in files:
        watch.note(file.name, "appends")
    _watches.append(watch)
    try:
        yield watch
    finally:
        _watches.remove(watch)


def _path_of(change: Json) -> Path:
    return Path(contents.homes[change["home"]], os.fsdecode(change["name"].encode("latin-1")))


def _is_there(change: Json) -> bool:
    return bool(_state(_path_of(change), change["start"], change["size"]) == change["state"])


def lacking(changes: Iterable[Json]) -> str:
    """Names a file that is not as a step left it, and that only the step can make so."""
    return next((str(each["name"]) for each in changes if not each.get("kept") and not _is_there(each)), "")


def restore(changes: Iterable[Json], kept: Iterable[bytes]) -> None:
    for change, content in zip((each for each in changes if each.get("kept")), kept, strict=True):
        if _is_there(change):
            continue
        path = _path_of(change)
        (path if change["state"] == _FOLDER else path.parent).mkdir(parents=True, exist_ok=True)
        if change["state"] != _FOLDER:
            with path.open("wb" if change["start"] is None else "ab") as file:
                file.write(content)
            path.chmod(stat.S_IMODE(change["mode"]) | stat.S_IWUSR)


def _audit(event: str, args: tuple[Any, ...]) -> None:
    if event not in EVENTS or not _watches or not here.strand:
        return
    paths = changed_by(event, args) or command_of(event, args)
    how = "change" if event != "open" else "appends" if args[2] & os.O_APPEND else "opens"
    for watch in [each for each in _watches if f"{here.strand.name}/".startswith(each.strand)]:
        for before, path in zip(["", *paths], paths, strict=False):
            with suppress(OSError, ValueError):  # The call itself says what is wrong with it.
                watch.note(path, "appends" if before == ">>" else how)


@cache
def _listen() -> None:
    """Waits for the first step, since a hook slows all code a little."""
    sys.addaudithook(_audit)
