"""Follows the files that a step writes in the script's folders, so that a resume which skips it has them too."""

import mmap
import os
import re
import stat
import sys
import time
import zlib
from collections import Counter
from collections.abc import Callable, Iterable, Iterator
from contextlib import contextmanager, suppress
from functools import cache
from pathlib import Path
from typing import IO, Any, Literal

from .._wire import Json
from . import contents, handles, host, repeats
from .hooks import wrap
from .strands import MAIN, Strand, here
from .versions import (
    BEGAN,
    FOLDER,
    GONE,
    OF_FOLDERS,
    TICK_NS,
    Version,
    homes_of,
    looking,
    read,
    state_of,
    unwatched,
    version_of,
)

# A step's result keeps so much of what it wrote. Without the rest, it runs again.
_MAX_KEPT_BYTES = 1 << 20
# Each event has how many of its first arguments are paths.
_CHANGES = {"open": 1, "os.rename": 2, "os.link": 2, "os.symlink": 2, "shutil.rmtree": 1, "sqlite3.connect": 1}
_CHANGES |= {"os.remove": 1, "os.truncate": 1, "os.mkdir": 1, "os.rmdir": 1}
_STARTS = ("subprocess.Popen", "os.system")
EVENTS = {*_CHANGES, *_STARTS}
# These may look at a file without naming it.
_ANY_USE = {*_STARTS, "os.fork", "os.posix_spawn", "os.listdir", "os.scandir"}
_HEARD = EVENTS | _ANY_USE
# Two runs of a step that leave the same file may differ in these.
_APART = {"at": None, "id": None, "updates": None, "base": None, "found": None, "place": None}

script_pid = 0
"""That of the script's first process."""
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
_put: dict[Path, Version | None] = {}
"""Has the version of each file whose whole content this start has put back."""
_inherited: dict[Path, Version | None] = {}
"""Has the version that each file had before this resume added to it, unless it has been made anew since."""
_matched: dict[tuple[Path, int], int] = {}
"""Has the offset up to which a file's copies of a text are accounted for, by the text's hash."""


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
        self._found = host.strand().found
        self._pid, self._counts = os.getpid(), Counter[Path]()
        self._texts: dict[Path, bytearray] = {}
        """Has the start of what it has itself written to each text file."""
        self._delegated: set[Path] = set()
        """Has those that other processes change for it."""
        self.later: dict[Path, tuple[Version, bytes]] = {}
        """Has each small file that it wrote before, if that is as it or a later step left it."""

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
        if how == "reads" or not (homes := homes_of(path)):
            return
        home = max(homes, key=lambda n: len(contents.homes[n])) if Path(given).is_absolute() else homes[-1]
        if path in self.later and path not in self._before and (how == "updates" or before != self.later[path][0]):
            del self.later[path]  # Another's update may have come between.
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
            change |= {"state": state_of(path, start, size), "at": at or time.time_ns() - TICK_NS}
            change |= {"updates": True} if path in self._updated else {}
            if path in self._updated and self._found.get(path):
                # Backwards, as the host takes any hash in a step's record for content that the step left.
                change |= {"found": self._found[path][::-1], "place": _place(path)}
            with suppress(OSError):
                if change["state"] == FOLDER:
                    kept.append(b"")
                    change["kept"] = True
                elif stat.S_ISREG(mode) and 0 <= size <= room and (is_unmixed or start is None):
                    kept.append(read(path, start, size))
                    change["kept"], room = True, room - size
            if is_alone and start is None and stat.S_ISREG(mode) and "kept" not in change:
                change["id"] = host.digest(f"{self.strand} {name} {change['state']}").hex()[:20]
            if path in _bases and (start or path in self._updated):
                change["base"] = _bases[path]
            changes.append(self._once(change, path) if is_unmixed and start else change)
            _follow(change)
        for path, text in sorted(texts.items()):
            home = homes_of(path)[-1]
            changes.append(change := {"home": home, "name": _name_of(path, home), "lines": True})
            change["at"] = (version_of(path) or OF_FOLDERS).changed_ns
            if path in _bases:
                change["base"] = _bases[path]
            if len(text) <= room:
                kept.append(bytes(text))
                change["kept"], room = True, room - len(text)
        return changes, kept

    def _once(self, addition: Json, path: Path) -> Json:
        """Drops an addition if the file has the very same bytes from the time before."""
        for earlier in self._additions:
            if are_alike([earlier], [addition | {"start": earlier["start"]}]):
                _cut(path, addition)
                return earlier
        return addition

    def repeats(self, recorded: list[Json], changes: list[Json]) -> bool:
        """Says whether the files are now as a skip would leave them. For that, it drops its own second changes."""
        earlier = {_path_of(each): each for each in self._additions}
        again = {
            path: each
            for each in changes
            if (path := _path_of(each)) in earlier and each is not earlier[path] and each.get("start")
            if self._counts[path] == each["size"]
        }
        first = {path: earlier[path] for path in again}
        for each in recorded:
            if (path := _path_of(each)) in self.later and self._has_replaced(path):
                first[path] = each
                with unwatched():
                    path.write_bytes(self.later[path][1])
        if not are_alike(recorded, [first.get(_path_of(each), each) for each in changes]):
            return False
        for path, addition in again.items():
            _cut(path, addition)
        return True

    def _has_replaced(self, path: Path) -> bool:
        """Says whether it has updated a file a second time, which now has nothing but the text that it wrote."""
        it = version_of(path) or OF_FOLDERS
        is_small = it.is_file and it.size <= _MAX_KEPT_BYTES
        return (
            is_small
            and path in self._before
            and path in self._updated
            and repeats.is_stale(path)
            and read(path, 0, it.size) in self._texts.values()
        )


def _cut(path: Path, addition: Json) -> None:
    """Drops what a step has just appended, unless anything has come after it."""
    if (version_of(path) or OF_FOLDERS).size == addition["start"] + addition["size"]:
        os.truncate(path, addition["start"])
        repeats.cut(path, addition["start"])


def note_passed(changes: Iterable[Json]) -> None:
    for change in changes if repeats.FOLLOWS else ():
        path, start = _path_of(change), change.get("start")
        now = version_of(path) or OF_FOLDERS
        if "lines" in change:
            repeats.passes(path, is_ahead=change["at"] < now.changed_ns < BEGAN)
        else:
            is_same = now.size <= start + change["size"] if start is not None else _is_there(change)
            repeats.passes(path, is_ahead=now.is_file and not is_same)


@contextmanager
def watched(strand: str, logs: Iterable[IO[Any]], databases: Iterable[str], wrote: Iterable[Json]) -> Iterator[Watch]:
    """The ``logs`` are open for appending, and have been flushed. A step that runs again ``wrote`` something before."""
    listen()
    watch = Watch(strand, [each for each in wrote if each.get("start") is not None and _is_there(each)])
    for each in wrote:
        it = version_of(whole := _path_of(each)) or OF_FOLDERS
        is_later = each.get("start", 0) is None and it.is_file and it.changed_ns >= each["at"]
        if is_later and it.size <= _MAX_KEPT_BYTES and _origin(state_of(whole)) == "step":
            watch.later[whole] = it, read(whole, 0, it.size)
    for file in logs:
        watch.note(file.name, "appends", version_of(Path(file.name)))
    for path in databases:
        watch.note(path, "updates", version_of(Path(path)))
    _watches.append(watch)
    host.tell("watch", name=strand)
    try:
        for path in databases:
            if homes_of(whole := _absolute(path)):
                repeats.updates(whole, is_database=True)
        yield watch
    finally:
        handles.flush()
        repeats.settle()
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


def _origin(state: str) -> str:
    """Says whether a file's content is that of an ``input``, or what a recorded ``step`` left."""
    if state not in _origins:
        _origins[state] = host.tell("origin", name=state)["answer"]
    return _origins[state]


def _is_left_over(path: Path, since: int) -> bool:
    """Says whether a file had been changed at that time or later when this start began, and has not been made anew."""
    if path not in _found:
        it = version_of(path) or OF_FOLDERS
        is_old = it.is_file and it.changed_ns < BEGAN
        _found[path] = it.changed_ns if is_old and _origin(state_of(path)) != "input" else -1
    return _found[path] >= since


def _mark(change: Json) -> str:
    return host.digest(f"{change['name']} {change['state']}").hex()[:20]


def _is_built_on(change: Json) -> bool:
    """Says whether a later step has added to the file, or updated one that is too large to put back."""
    begins_so = state_of(_path_of(change), 0, change["size"]) == change["state"] if change.get("kept") else True
    return begins_so and _origin(_mark(change)) == "step"


def _has_lines(path: Path, text: bytes, since: int) -> bool:
    """Says whether an earlier start has left a step's lines in a file, where others' may lie between them."""
    if not (old := _inherited.setdefault(path, version_of(path))) or old.changed_ns < since:
        return False

    def match(piece: bytes) -> bool:
        if (at := whole.find(piece, _matched.get(key := (path, hash(piece)), 0), old.size)) >= 0:
            _matched[key] = at + len(piece)
        return at >= 0

    with (
        suppress(OSError, ValueError),  # It is gone or empty.
        unwatched(),
        path.open("rb") as file,
        mmap.mmap(file.fileno(), 0, access=mmap.ACCESS_READ) as whole,
    ):
        return match(text) or all(map(match, text.splitlines(keepends=True)))
    return False


def _place(path: Path) -> int:
    return zlib.crc32(os.fsencode(path))


def _remedy(change: Json) -> Literal["none", "restore", "run"]:
    """Says what a file needs if its step is to be skipped. Nothing is overwritten that may be another job's work."""
    path, start, is_kept = _path_of(change), change.get("start"), change.get("kept")
    if "lines" in change:
        return "restore" if is_kept else "none" if _is_left_over(path, change["at"]) else "run"
    if "id" in change and _superseded(change["id"]):
        return "none"
    if (state := state_of(path, start, change["size"])) == change["state"]:
        return "none"
    now = None if state == FOLDER else version_of(path)
    is_put = bool(now) and _put.get(path) == now
    if change["state"] == GONE and now:
        return "restore" if is_put else "none" if _is_left_over(path, change["at"]) else "run"
    if start is not None and now and _is_left_over(path, change["at"]) and (path in _ahead or now.size != start):
        _ahead.add(path)
        return "none"
    if start is not None or state in (GONE, FOLDER) or not stat.S_ISREG(change["mode"]):
        return "restore" if is_kept else "run"
    is_elsewhere = change.get("place") != _place(path)  # In place, the job itself may have set the file back.
    if is_elsewhere and _is_left_over(path, change["at"]) and repeats.is_as_found(path, change.get("found", "")[::-1]):
        _found[path], _put[path], is_put = -1, now, True  # It is a copy from before the step.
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
            if remedy == "restore" and not (host.SETTING["resumes"] and _has_lines(path, content, change["at"])):
                handles.send(path, content)
            continue
        if remedy == "restore" and change["state"] == GONE:
            path.unlink()
        elif remedy == "restore":
            (path if change["state"] == FOLDER else path.parent).mkdir(parents=True, exist_ok=True)
            if change["state"] != FOLDER:
                before = version_of(path)
                with path.open("wb" if change["start"] is None else "ab") as file:
                    file.write(content)
                if stat.S_IMODE(path.stat().st_mode) != (mode := stat.S_IMODE(change["mode"]) | stat.S_IWUSR):
                    path.chmod(mode)
                _found[path] = -1
                if change["start"] is None or not (before and before.size) or _put.get(path) == before:
                    _put[path] = version_of(path)
        _follow(change)


def _use_of(event: str, args: tuple[Any, ...]) -> str:
    if event != "open":
        return "updates" if event == "sqlite3.connect" else "change"
    if not args[2] & (os.O_WRONLY | os.O_RDWR | os.O_CREAT):
        return "reads"
    return "appends" if args[2] & os.O_APPEND else "opens" if args[2] & (os.O_TRUNC | os.O_EXCL) else "updates"


def _absolute(given: str | Path) -> Path:
    return Path(os.path.abspath(given))  # noqa: PTH100


def _pass_on(strand: Strand, given: str | Path, use: str, before: Version | None) -> None:
    """Tells the steps for which another process has started a strand."""
    if use not in (uses := strand.files.setdefault(_absolute(given), [])):
        uses.append(use)
        for each in uses if use != "reads" else ():
            host.tell("uses", name=strand.name, body=[os.fsencode(given).decode("latin-1"), each, before and [*before]])


def _take(path: Path, piece: memoryview, is_text: bool) -> None:
    for watch in (each for each in _watches.copy() if each.covers(here.strand)):
        watch.take(path, piece, is_text)


def note_made(given: str | Path) -> None:
    _note(given, "opens", is_new=True)


def _note(given: str | Path, use: str, *, is_new: bool = False, by_program: bool = False) -> None:
    if not homes_of(path := _absolute(given)):
        return
    before = None if is_new else version_of(path)
    for watch in (each for each in _watches.copy() if each.covers(here.strand)):
        watch.note(given, use, before)
        if by_program:
            watch.delegate(given)
    if here.strand and os.getpid() != script_pid:
        _pass_on(here.strand, given, use, before)
    if use == "reads" or not host.SETTING["resumes"]:
        return
    if use == "opens" or not before:
        _inherited[path] = None
    _inherited.setdefault(path, before)
    if use == "updates":
        _is_left_over(path, 0)  # It is about to get another time.
    elif use != "appends":
        _found[path] = -1


def _audit(event: str, args: tuple[Any, ...]) -> None:
    if event not in _HEARD or looking.is_on:
        return
    if event in _ANY_USE:
        _unread.clear()
    if event not in EVENTS:
        return
    how, paths = _use_of(event, args), changed_by(event, args) or command_of(event, args)
    if (
        how == "reads"
        and (repeats.IS_ON or _watches or _unread or os.getpid() != script_pid)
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
        if repeats.IS_ON:
            repeats.hear(event, [(_absolute(given), use) for given, use in zip(paths, uses, strict=False)])


@cache
def listen() -> None:
    """A first start on a runner waits with it for the first step, since a hook slows all code a little."""
    sys.addaudithook(_audit)


def install() -> None:
    handles.install(_take)
    repeats.install()
    if host.SETTING.get("resumes") or repeats.IS_ON:
        listen()
