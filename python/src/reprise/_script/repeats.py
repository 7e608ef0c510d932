"""Stops a resume before it uses a file to which the job has made one change twice. It changes no file itself.

The record has a mark of what each step, and the code outside steps, found in a file that it built on. See marks.go.
"""

import base64
import os
import sys
import threading
import traceback
from collections.abc import Iterator
from contextlib import closing, contextmanager, suppress
from datetime import datetime
from functools import lru_cache
from itertools import islice
from pathlib import Path
from typing import Any, NamedTuple

from .._wire import Json
from . import contents, host
from .strands import MAIN, Strand, here
from .versions import (
    GONE,
    OF_FOLDERS,
    Descriptors,
    Version,
    descriptors,
    descriptors_of,
    homes_of,
    unwatched,
    version_of,
)

_SETTING = host.SETTING.get("marks") or {}
IS_ON = bool(_SETTING) and host.FORMAT >= 3
"""Says that the script's files outlast it."""
FOLLOWS = IS_ON and bool(_SETTING["follows"])
"""Says that an earlier start may have left some."""

# These look at a folder without telling their caller what they saw.
_PASSING = ("makedirs", "mkdir", "realpath", "resolve")
# A mark has the time of a larger file in place of its hash, and a larger database's rows are not compared.
_MAX_COMPARED_BYTES = 16 << 20
# A process hashes a file of up to this size once, so that a copy from before the job is known.
_MAX_HASHED_BYTES = 1 << 30
_MAX_SOUGHT_BYTES = 4096


class _Update(NamedTuple):
    strand: Strand
    line: str
    is_database: bool
    versions: list[Version | None]
    stale: str
    """What the file held, if that may have had this same update."""


_nameless = Strand(MAIN)
_read: set[Path] = set()
_removed: set[Path] = set()
_stale: set[Path] = set()
"""Has the files that the script has read as an earlier start left them."""
_sound: set[Path] = set()
"""Has those that have proved to be as the earlier start found them."""
_updated: set[Path] = set()
_ahead: set[Path] = set()
"""Has those that have changed since the last step that this start has passed."""
_updates: dict[Path, _Update] = {}
"""Has those whose outcome is yet to be judged."""
_opened: dict[Path, tuple[int, Strand]] = {}
"""Has the size of each file to which a strand may be appending again."""
_done: set[str] = set()
"""Says whether this process has ``looked`` at what an earlier start left, and has ``started`` a program."""


class _Held(threading.local):
    stops: list[tuple[Path, str]] | None = None
    restores = False


_held = _Held()


def _ask(question: str, path: Path, strand: Strand | None = None, line: str = "", **mark: Any) -> Any:
    name = path.relative_to(contents.homes[homes[-1]]) if (homes := homes_of(path)) else path
    mark |= {"file": os.fsencode(name).decode(errors="replace"), "path": base64.b64encode(os.fsencode(path)).decode()}
    return host.tell("file", name=question, strand=(strand or _strand()).name, line=line, body=mark).get("answer")


def _strand() -> Strand:
    return here.strand or _nameless


def _is_first(what: str, path: Path, strand: Strand | None = None) -> bool:
    return not (strand or _strand()).next(f"{what} {path}")


def _size(path: Path) -> int:
    return (version_of(path, follows=True) or OF_FOLDERS).size


def _is_old(path: Path) -> bool:
    return bool((it := version_of(path, follows=True)) and it.is_file and it.changed_ns < _SETTING["began_ns"])


def _stop(path: Path, line: str = "") -> None:
    if _held.stops is None:
        _ask("stop", path, line=line or host.line())
    else:
        _held.stops.append((path, line or host.line()))


@contextmanager
def holding(*, is_on: bool) -> Iterator[list[Any]]:
    """Puts stops off while a finished step runs again. If it then has its recorded outcome, it clears the list."""
    insist()
    outer, stops = _held.stops, list[tuple[Path, str]]()
    _held.stops = stops if is_on else None
    try:
        yield stops
    finally:
        insist()
        _held.stops = outer


def insist() -> None:
    for path, line in _held.stops or ():
        _ask("stop", path, line=line)


def is_stale(path: Path) -> bool:
    return path in _stale


def looks_at(path: Path, *, is_listed: bool) -> None:
    """A script that has seen what the job left may pass over the work that it has done."""
    if FOLLOWS and "looked" not in _done and contents.homes and _is_left(path) and (is_listed or not _is_in_passing()):
        _done.add("looked")


def _is_left(path: Path) -> bool:
    """Says whether a file or folder was last changed between the job's beginning and this start's."""
    with suppress(OSError, ValueError), unwatched():
        since = datetime.fromisoformat(host.SETTING["job"]["submittedAt"]).timestamp()
        return bool(since < path.stat().st_mtime < _SETTING["began_ns"] / 1e9)
    return False


def _is_in_passing() -> bool:
    return any(frame.f_code.co_name in _PASSING for frame, _ in islice(traceback.walk_stack(sys._getframe()), 12))


def hear(event: str, uses: list[tuple[Path, str]]) -> None:
    """Takes an audited call, with what it is about to do to each path, as in ``Watch.note``."""
    if by_program := event in ("subprocess.Popen", "os.system"):
        _done.add("started")
    for path, use in (each for each in uses if homes_of(each[0])):
        if (use != "reads" and not version_of(path)) or (use == "opens" and _held.restores):
            cut(path)
        if _held.restores:
            continue
        if use == "reads":
            reads(path)
        elif use == "opens":
            _replaces(path)
        elif use == "updates":
            if event == "open":
                reads(path)
            updates(path, is_database=event != "open")
        elif by_program:
            (appends if use == "appends" else _shows)(path)
    if event in ("os.rename", "os.remove") and uses and homes_of(source := uses[0][0]) and _is_old(source):
        _removed.add(source)
        _ask("mark", source, _nameless, kind="removes", state=GONE)
    if event == "os.rename" and len(uses) == 2:
        _moves(uses[0][0], uses[1][0])


def fails(error: BaseException) -> None:
    """Keeps the job open if its script has met what an earlier start made, or misses what that removed."""
    if FOLLOWS and isinstance(error, FileExistsError | FileNotFoundError):
        for name in (each for each in (error.filename, error.filename2) if isinstance(each, str | bytes | os.PathLike)):
            path = Path(os.path.abspath(os.fsdecode(name)))  # noqa: PTH100
            if isinstance(error, FileExistsError):
                is_own = _is_left(path)
            else:
                is_own = path not in _removed and _ask("earlier", path, _nameless, kind="removes")
            if is_own:
                _stop(path, "its error")


@contextmanager
def restoring() -> Iterator[None]:
    """What is put back for a skipped step is known to be missing."""
    _held.restores = True
    try:
        yield
    finally:
        _held.restores = False


def _shows(path: Path) -> None:
    """The script, or a program of its, is about to get a file's content."""
    if not FOLLOWS:
        return
    if 0 < _ask("doubled", path) < _size(path):
        _stop(path)
    elif path in _ahead:
        if any(_ask("awaited", path, kind=kind) for kind in ("appends", "updates")):
            _stop(path)
        else:
            _ahead.discard(path)


def reads(path: Path) -> None:
    _settle(path)
    _shows(path)
    _note_read(path)


def _note_read(path: Path) -> None:
    _read.add(path)
    if FOLLOWS and path not in _sound and _is_old(path):
        _stale.add(path)


def passes(path: Path, *, is_ahead: bool) -> None:
    """A step has the outcome from an earlier start, in which it changed the file."""
    (_ahead.add if is_ahead and (path in _stale or _inherited(path, _size(path))) else _ahead.discard)(path)
    _opened.pop(path, None)
    if not is_ahead:
        _stale.discard(path)
        _updates.pop(path, None)


def cut(path: Path, size: int = 0) -> None:
    """The file has lost all but so many bytes, or is about to."""
    if FOLLOWS:
        _ask("cut", path, size=size)
        _opened.pop(path, None)
        _ahead.discard(path)


def _moves(source: Path, target: Path) -> None:
    _settle(source)
    offset = FOLLOWS and _ask("doubled", source)
    if homes_of(target):
        _replaces(target)
    if offset:
        _ask("doubles", target, size=offset)


def may_append(path: Path) -> None:
    """Only the file's size will show whether the script has."""
    if IS_ON and not _held.restores and _is_first("may append", path):
        _settle(path)
        if _surplus(path, size := _size(path), _strand()):
            _opened[path] = size, _strand()


def _inherited(path: Path, size: int) -> int:
    """Says how much of a file is from before this start. A program may have made it without naming it."""
    return int(FOLLOWS and _ask("inherited", path, size=size if "started" not in _done or _is_old(path) else 0))


def _surplus(path: Path, size: int, strand: Strand) -> range:
    """Returns the offsets of what the file had gained since an earlier start was at this point."""
    inherited = _inherited(path, size)
    state = _state(path, _MAX_HASHED_BYTES) if path in _read and _is_first("hash", path, _nameless) else ""
    earlier = _ask("mark", path, strand, kind="appends", size=size, state=state)
    if state and earlier and earlier.get("state") == state:  # The script has read what the earlier start did.
        _stale.discard(path)
    return range(earlier["size"], inherited) if earlier else range(0)


def appends(path: Path, piece: memoryview | None = None) -> None:
    if IS_ON and not _held.restores and _is_first("appends", path):
        _settle(path)
        _opened.pop(path, None)
        _judge_addition(path, _size(path), _strand(), piece)


def _judge_addition(path: Path, size: int, strand: Strand, piece: memoryview | None = None) -> None:
    """Notes that the file is doubled, if an earlier start has added the same."""
    if not (surplus := _surplus(path, size, strand)):
        return
    is_behind = _ask("behind", path, strand)
    if is_behind and path in _stale:
        _stop(path)
    sought: Json = {"piece": base64.b64encode(bytes(piece or b"")[:_MAX_SOUGHT_BYTES]).decode()}
    sought |= {"size": surplus.start, "end": surplus.stop}
    if is_behind or "looked" not in _done or (piece and _ask("has", path, **sought)):
        _ask("doubles", path, size=size)


def _replaces(path: Path) -> None:
    if path in _read:
        updates(path)
    cut(path)


def updates(path: Path, *, is_database: bool = False) -> None:
    """The file is about to get content that may build on what it has."""
    if not IS_ON:
        return
    _settle(path)
    _note_read(path)
    is_new = path not in _updated
    _updated.add(path)
    if not _size(path):
        _stale.discard(path)
    is_repeated, stale = path in _stale and _ask("behind", path), ""
    if is_first := _is_first("updates", path):
        if not is_repeated:
            state = _strand().found[path] = _state(path, _MAX_HASHED_BYTES if is_new else _MAX_COMPARED_BYTES)
            _ask("mark", path, kind="updates", state=state)
        else:
            is_as_found(path, _ask("earlier", path, kind="updates"))
    if is_repeated and path in _stale:
        stale = _content(path, is_database=is_database)
        if stale and host.tell("origin", name=stale)["answer"] == "input":
            _stale.discard(path)
            stale = ""
    if stale or (is_first and not is_database):
        _updates.setdefault(path, _Update(_strand(), host.line(), is_database, _versions(path), stale))


def _log_of(database: Path) -> Path:
    return Path(f"{database}-wal")


def _versions(path: Path) -> list[Version | None]:
    return [version_of(each, follows=True) for each in (path, _log_of(path))]


def is_as_found(path: Path, state: str) -> bool:
    """Says whether a file is as it was before an update, which it therefore lacks."""
    now = IS_ON and state and _state(path, _MAX_COMPARED_BYTES if " " in state else _MAX_HASHED_BYTES)
    if not now or now != state or _size(_log_of(path)):
        return False
    _stale.discard(path)
    _sound.add(path)
    return True


def _state(path: Path, most_bytes: int = _MAX_COMPARED_BYTES) -> str:
    it = version_of(path, follows=True) or OF_FOLDERS
    if it.size > most_bytes:
        return f"{it.size} {it.changed_ns}"
    return (_hash if it.changed_ns < _SETTING["began_ns"] else _hash.__wrapped__)(path, it)


@lru_cache(64)
def _hash(path: Path, _version: Version) -> str:
    return str(_ask("hash", path))


def _content(path: Path, *, is_database: bool) -> str:
    """A database's bytes change even if a row is set to what it was."""
    if is_database and _size(path) <= _MAX_COMPARED_BYTES:
        sqlite3 = sys.modules["sqlite3"]
        with (
            suppress(sqlite3.Error),
            unwatched(),
            closing(sqlite3.connect(f"{path.as_uri()}?mode=rw", uri=True, timeout=1)) as database,
        ):
            return host.digest("\n".join(sorted(database.iterdump()))).hex()
    return str(_ask("hash", path))


def _settle(path: Path, among: Descriptors | None = None) -> None:
    if (opened := _opened.get(path)) and _size(path) > opened[0] and _opened.pop(path, None):
        _judge_addition(path, *opened)
    _judge_update(path, among)


def _judge_update(path: Path, among: Descriptors | None) -> None:
    """An update may be repeated if it changes nothing, or leaves the file as it once was at this point."""
    if not (it := _updates.get(path)):
        return
    is_changed, is_open = _versions(path) != it.versions, bool(descriptors_of(path, among))
    if is_open and not it.stale and it.strand is _strand():  # It may stay open for good, and is not worth a mark.
        _updates.pop(path, None)
    if is_open and not (is_changed and it.is_database):  # To stop now would leave the file half written.
        return
    if (is_changed or it.strand is _strand()) and _updates.pop(path, None) is it and is_changed:
        if not it.is_database and _is_first("leaves", path, it.strand):
            if not it.stale:
                _ask("mark", path, it.strand, kind="leaves", state=_state(path))
            elif _state(path) in (_ask("earlier", path, it.strand, kind=kind) for kind in ("updates", "leaves")):
                _stale.discard(path)
        if it.stale and path in _stale and _ask("behind", path, it.strand):
            if _content(path, is_database=it.is_database) != it.stale:
                _stop(path, it.line)
            elif is_open:
                _updates[path] = it._replace(versions=_versions(path))


def settle() -> None:
    among = descriptors() if _updates else None
    for path in *_opened, *_updates:
        _settle(path, among)


def install() -> None:
    if IS_ON:
        host.before_asking.append(settle)
        os.register_at_fork(after_in_child=_enter_child)
    for name in (FOLLOWS and _ask("all doubled", Path())) or ():
        cut(Path(name), _size(Path(name)))


def _enter_child() -> None:
    _updates.clear()
    _held.stops = None
