"""Follows the files that a step writes in the script's folders, so that a resume which skips it has them too."""

import os
import re
import shutil
import stat
import sys
from collections import Counter
from collections.abc import Callable, Iterable, Iterator
from contextlib import contextmanager, suppress
from functools import cache
from pathlib import Path
from typing import IO, Any, Literal

from .._wire import Json
from . import contents, handles, host, ledger, undo
from .hooks import wrap
from .strands import MAIN, Strand, here
from .versions import BEGAN, FOLDER, GONE, OF_FOLDERS, Version, looking, read, state_of, unwatched, version_of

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
_APART = {"at": None, "id": None, "updates": None, "mark": None}

_watches: list["Watch"] = []
_unread: dict[Path, str] = {}
"""Has the id of each version of a file that a step has written and not kept, until something looks at it."""
_doubted: dict[Path, Version | None] = {}
"""Has the version of each file that was ahead when something began that may replace it."""
_left: dict[Path, str] = {}
"""Has each file's state after the last step of this start that changed it."""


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


class Watch:
    def __init__(self, strand: str, additions: list[Json]) -> None:
        """The ``additions`` are what the step appended when it ran before, and its files still have."""
        self.strand, self._additions = strand + "/", additions
        self._before: dict[Path, tuple[int, Version | None]] = {}
        """Has the number of each path's home, and its version."""
        self._rewritten: set[Path] = set()
        self._opened: set[Path] = set()
        self._updated: set[Path] = set()
        """Has those whose new content may build on the old."""
        self._pid, self._counts = os.getpid(), Counter[Path]()
        self._texts: dict[Path, bytearray] = {}
        """Has the start of what it has itself written to each text file."""
        self._delegated: set[Path] = set()
        """Has those that other processes change for it."""

    def covers(self, strand: Strand | None) -> bool:
        return bool(strand and f"{strand.name}/".startswith(self.strand) and os.getpid() == self._pid)

    def delegate(self, given: str | Path) -> None:
        self._delegated.add(_absolute(given))

    def take(self, path: Path, piece: memoryview, is_text: bool) -> None:
        self._counts[path] += piece.nbytes
        if is_text and len(text := self._texts.setdefault(path, bytearray())) <= _MAX_KEPT_BYTES:
            text += piece[: _MAX_KEPT_BYTES + 1]

    def note(self, given: str | Path, how: str, before: Version | None) -> None:
        """The step ``reads`` it, ``opens`` it anew, ``appends`` to it, ``updates`` it, or may ``change`` it anyhow."""
        path = _absolute(given)
        if how in ("reads", "updates") and path not in self._opened:
            self._updated.add(path)
        if how == "reads" or not (homes := ledger.homes_of(path)):
            return
        home = max(homes, key=lambda n: len(contents.homes[n])) if Path(given).is_absolute() else homes[-1]
        self._before.setdefault(path, (home, before))
        if how != "appends":
            self._rewritten.add(path)
        if how == "opens":
            self._opened.add(path)

    def __contains__(self, path: Path) -> bool:
        return path in self._before or path in self._texts

    def _changed(self) -> Iterator[tuple[int, Path, int | None]]:
        """Yields each path with its home, and where an addition to it starts."""
        found = dict(self._before)
        for path, (home, before) in self._before.items():
            if before is None and version_of(path) == OF_FOLDERS:
                found |= {each: (home, None) for each in path.rglob("*") if each not in found}
        for path, (home, before) in sorted(found.items()):
            if (now := version_of(path)) != before or (now and now.is_file and path in self._opened):
                appends = now and path in self._before and path not in self._rewritten
                yield home, path, (before or [0])[0] if appends else None

    def effects(self, *, is_alone: bool) -> tuple[list[Json], list[bytes]]:
        """Returns each change, and the content of those that are ``kept``. Others' additions would mix with its own."""
        changes, kept, room = [], [], _MAX_KEPT_BYTES
        texts = {path: text for path, text in self._texts.copy().items() if path not in self._before}
        for home, path, start in self._changed():
            size, _, at, mode = version_of(path) or OF_FOLDERS
            size -= start or 0
            is_unmixed = self._counts[path] == size
            if start is not None and not is_unmixed and path in self._texts.keys() - self._delegated:
                texts[path] = self._texts[path]
                continue
            is_unmixed, name = is_unmixed or is_alone, _name_of(path, home)
            change: Json = {"home": home, "name": name, "start": start, "size": size, "mode": mode}
            change |= {"state": state_of(path, start, size), "at": at}
            change |= {"updates": True} if path in self._updated else {}
            with suppress(OSError):
                if change["state"] == FOLDER:
                    kept.append(b"")
                    change["kept"] = True
                elif stat.S_ISREG(mode) and 0 <= size <= room and (is_unmixed or start is None):
                    kept.append(read(path, start, size))
                    change["kept"], room = True, room - size
            if is_alone and start is None and stat.S_ISREG(mode) and "kept" not in change:
                change["id"] = host.digest(f"{self.strand} {name} {change['state']}").hex()[:20]
            if start is not None or path in self._updated:
                self._build_on(path, change)
            changes.append(self._once(change, path) if is_unmixed and start else change)
            _follow(change)
        for path, text in sorted(texts.items()):
            home = ledger.homes_of(path)[-1]
            changes.append(change := {"home": home, "name": _name_of(path, home), "lines": True})
            if len(text) <= room:
                kept.append(bytes(text))
                change["kept"], room = True, room - len(text)
            self._build_on(path, change)
        return changes, kept

    def _build_on(self, path: Path, change: Json) -> None:
        if "kept" not in change:
            change["mark"] = host.digest(f"{self.strand} {change['name']}").hex()[:20]
        ledger.write(path, "built", change.get("mark", ""))

    def _once(self, addition: Json, path: Path) -> Json:
        """Takes an addition back if the file has it from the time before."""
        for earlier in self._additions:
            if _path_of(earlier) == path:
                os.truncate(path, addition["start"])
                return earlier
        return addition


@contextmanager
def watched(strand: str, logs: Iterable[IO[Any]], databases: Iterable[str], wrote: Iterable[Json]) -> Iterator[Watch]:
    """The ``logs`` are open for appending, and have been flushed. A step that runs again ``wrote`` something before."""
    listen()
    watch = Watch(strand, [each for each in wrote if each.get("start") is not None and _is_there(each)])
    for file in logs:
        watch.note(file.name, "appends", version_of(Path(file.name)))
    for path in databases:
        watch.note(path, "updates", version_of(Path(path)))
    _watches.append(watch)
    host.tell("watch", name=strand)
    try:
        yield watch
    finally:
        handles.flush()
        _watches.remove(watch)
        uses = host.tell("watched", name=strand).get("answer") or ()
        for given, how, before in sorted(uses, key=lambda use: use[2] or []):  # The least is from before any addition.
            watch.note(path := os.fsdecode(given.encode("latin-1")), how, before and Version(*before))
            watch.delegate(path)


def are_alike(changes: Iterable[Json], others: Iterable[Json]) -> bool:
    ours, theirs = ([each | _APART for each in some if "lines" not in each] for some in (changes, others))
    return ours == theirs


def _name_of(path: Path, home: int) -> str:
    return os.fsencode(path.relative_to(contents.homes[home])).decode("latin-1")


def _path_of(change: Json) -> Path:
    return Path(contents.homes[change["home"]], os.fsdecode(change["name"].encode("latin-1")))


def _is_there(change: Json) -> bool:
    return bool(state_of(_path_of(change), change["start"], change["size"]) == change["state"])


def _is_ahead(path: Path) -> bool:
    if path in undo.ahead and (not (now := version_of(path)) or _doubted.pop(path, now) != now):
        undo.ahead.discard(path)
    return path in undo.ahead


def _remedy(change: Json) -> Literal["none", "restore", "run"]:
    """Says what a file needs if its step is to be skipped. Nothing is overwritten that may be another job's work."""
    path, is_whole, is_kept = _path_of(change), change.get("start") is None, change.get("kept")
    if "lines" in change:
        return "none" if _is_ahead(path) else "restore" if is_kept else "run"
    if ("id" in change and _superseded(change["id"])) or _is_there(change):
        return "none"
    if _is_ahead(path):
        return "restore" if is_whole and is_kept and _is_in_record(path) else "none"
    can_restore = is_kept or (is_whole and undo.aside_with(path, change["state"]))
    if not is_whole or not (now := version_of(path)):
        return "restore" if can_restore else "run"
    if path in undo.own or (state := state_of(path)) == _left.get(path) or undo.origin(state) == "input":
        return "restore" if now.is_file and (can_restore or change["state"] == GONE) else "run"
    is_later = change["at"] <= now.changed_ns < BEGAN
    if is_kept and (_is_in_record(path) or (now.is_file and not is_later and not change.get("updates"))):
        return "restore"
    return "none" if is_later and change.get("updates") else "run"


def _is_in_record(path: Path) -> bool:
    now = version_of(path)
    return bool(now and now.is_file and now.size <= _MAX_KEPT_BYTES and undo.origin(state_of(path)) == "step")


def _superseded(version: str, **answer: bool) -> bool:
    """Asks or tells the record whether a version of a file was replaced before anything had looked at it."""
    return bool(host.ask("order", None, (f"{MAIN}/file:{version}", 0), **answer).answer)


def _follow(change: Json) -> None:
    _unread.pop(path := _path_of(change), None)
    _left[path] = change["state"]
    if "id" in change:
        _listen_to_probes()
        _unread[path] = change["id"]


def _probe(probe: Callable[..., Any], path: Any, *args: Any, **keywords: Any) -> Any:
    if _unread and not looking.is_on and isinstance(path, str | bytes | os.PathLike):
        _unread.pop(_absolute(os.fsdecode(path)), None)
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
        remedy = _remedy(change)
        if "lines" in change:
            if remedy == "restore":
                handles.send(path, content)
            continue
        if remedy == "restore" and change["state"] == GONE:
            path.unlink()
        elif remedy == "restore":
            (path if change["state"] == FOLDER else path.parent).mkdir(parents=True, exist_ok=True)
            if not change.get("kept") and (aside := undo.aside_with(path, change["state"])):
                note_made(path)
                with unwatched():
                    shutil.move(aside, path)
            elif change["state"] != FOLDER:
                if change["start"] and not version_of(path):  # The script takes its header for written.
                    content = undo.start_of(path, change["start"]) + content
                with path.open("wb" if change["start"] is None else "ab") as file:
                    file.write(content)
                if stat.S_IMODE(path.stat().st_mode) != (mode := stat.S_IMODE(change["mode"]) | stat.S_IWUSR):
                    path.chmod(mode)
        _follow(change)


def _use_of(event: str, args: tuple[Any, ...]) -> str:
    if event != "open":
        return "updates" if event == "sqlite3.connect" else "names" if event in _STARTS else "change"
    if not args[2] & (os.O_WRONLY | os.O_RDWR | os.O_CREAT):
        return "reads"
    if args[2] & os.O_EXCL:
        return "names"
    return "appends" if args[2] & os.O_APPEND else "opens" if args[2] & os.O_TRUNC else "updates"


def _is_repeated(path: Path) -> bool:
    """Says whether a resume would make a change again. A thread or a process may work for a step unbeknown to it."""
    if os.getpid() != ledger.script_pid:
        return bool(here.strand and here.strand.is_task and path in here.strand.files)
    watches = _watches.copy()
    return not watches or any(path in each for each in watches)


def _absolute(given: str | Path) -> Path:
    return Path(os.path.abspath(given))  # noqa: PTH100


def _pass_on(strand: Strand, given: str | Path, use: str, before: Version | None) -> None:
    """Tells the steps for which another process has started a strand."""
    if use not in (uses := strand.files.setdefault(_absolute(given), [])):
        uses.append(use)
        for each in uses if use != "reads" else ():
            host.tell("uses", name=strand.name, body=[os.fsencode(given).decode("latin-1"), each, before and [*before]])


def _take(path: Path, piece: memoryview, is_text: bool) -> None:
    """A file that has grown by more than the ledger counts has rows that a resume would not append again."""
    covering = [each for each in _watches.copy() if each.covers(here.strand)]
    for watch in covering:
        watch.take(path, piece, is_text)
    if (covering and is_text) or _is_repeated(path):
        ledger.write(path, "adds", piece.nbytes)


def note_made(given: str | Path) -> None:
    _note(given, "opens", is_new=True)


def _note(given: str | Path, use: str, *, is_new: bool = False, by_program: bool = False) -> None:
    if not ledger.homes_of(path := _absolute(given)):
        return
    before = None if is_new else version_of(path)
    for watch in (each for each in _watches.copy() if each.covers(here.strand)):
        watch.note(given, use, before)
        if by_program:
            watch.delegate(given)
    if here.strand and os.getpid() != ledger.script_pid:
        _pass_on(here.strand, given, use, before)
    if use == "reads" or before == OF_FOLDERS:
        return
    if _is_ahead(path) and use == "opens":
        undo.ahead.discard(path)
    elif path in undo.ahead and use in ("change", "names"):
        _doubted[path] = before
    elif path not in undo.shared and (use == "opens" or (use == "appends" and not before)):
        undo.own.add(path)
    ledger.note(path, use, before)
    if not _is_repeated(path):
        ledger.write(path, "stays")
    elif _watches:
        ledger.write(path, "step")


def _audit(event: str, args: tuple[Any, ...]) -> None:
    if event in _ANY_USE:
        _unread.clear()
    if event not in EVENTS or looking.is_on:
        return
    how, paths = _use_of(event, args), changed_by(event, args) or command_of(event, args)
    if (
        how == "reads"
        and (_watches or _unread or os.getpid() != ledger.script_pid)
        and isinstance(args[0], str | bytes | os.PathLike)
    ):
        paths = [os.fsdecode(args[0])]
    uses = [{">>": "appends", ">": "opens"}.get(before, how) for before in ["", *paths]]
    with suppress(OSError, ValueError):  # The call itself says what is wrong with it.
        for given, use in zip(paths, uses, strict=False):
            is_replaced = use == "opens" or (event == "os.rename" and given != paths[0])
            version = _unread.pop(_absolute(given), None)
            if version and is_replaced and here.strand and not host.SETTING["helps"]:
                _superseded(version, body=True)
        for given, use in zip(paths, uses, strict=False):
            _note(given, use, by_program=event in _STARTS)
        if event == "os.rename" and len(paths) == 2:
            ledger.note_move(*map(_absolute, paths))
        elif event == "sqlite3.connect" and paths:  # Others may be connected to it.
            ledger.write(_absolute(paths[0]), "stays")


@cache
def listen() -> None:
    """Without a ledger it waits for the first step, since a hook slows all code a little."""
    sys.addaudithook(_audit)


def install() -> None:
    handles.install(_take)
    if ledger.NAME:
        listen()
        host.before_asking.append(ledger.settle)
