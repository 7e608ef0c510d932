"""Keeps a resume from adding to a file outside its copy what an earlier start has added already.

rows.py does so for text files. For any other way of adding, a resume can only stop or warn.
The user's cache has a note for each such file: its size when the job first added to it, and the last start that did.
A mark beside it says that steps add to the file. A resume skips those, so the size then shows nothing.

A continuation takes the files as they are, and only the script knows what it makes of their old lines.
So its user is told where the new ones begin.
"""

import builtins
import io
import json
import os
import sys
import threading
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from pathlib import Path
from typing import Any

from . import contents, host, names, reads, rows
from .effects import STORE
from .folders import version_of
from .hooks import wrap
from .inputs import EVENTS, changed_by
from .versions import looking, unwatched

# Only the latest files are looked at around each step.
_MAX_WATCHED = 1000

_seen: set[str] = set()
_unmarked: dict[str, None] = {}
_read: set[str] = set()
"""Has the last names of the files that the script has read. It may add only what such a file lacks."""
_changed_earlier: set[str] = set()
"""Has the outer files that an earlier start has changed, and this one has not yet."""
_changed: set[str] = set()
_emptied: set[str] = set()
"""Has the files with an earlier start's lines that this one has emptied or removed, before any other use."""
_CHANGES = Path(STORE, "outer-changes")


class _Opening(threading.local):
    is_text = False


_opening = _Opening()
_continued: set[str] = set()


def _note_of(path: str) -> Path:
    return Path(STORE, "added-" + host.digest(ascii(path)).hex()[:32])


@contextmanager
def watched() -> Iterator[None]:
    """Marks the files that a step adds to."""
    if _unmarked:
        names.flush()
    with unwatched():
        found = {path: version_of(path) for path in [*_unmarked][-_MAX_WATCHED:]}
    rows.rows.steps.append(None)
    try:
        yield
    finally:
        names.flush()
        rows.rows.steps.pop()
        with suppress(OSError), unwatched():
            for path in [*_unmarked][-_MAX_WATCHED:]:
                if found.get(path) != version_of(path):
                    _note_of(path).with_suffix(".steps").touch()
                    _unmarked.pop(path, None)


def lacking(step: str) -> str:
    """Names a file to which only the step itself can add its lines again."""
    path = next((each for each in [*_emptied] if not rows.rows.can_put_back(step, each)), "")
    return path.encode(errors="replace").decode()


def put_back(step: str) -> None:
    """A script that begins its table anew would otherwise lose the rows of the steps that it skips."""
    for path in [*_emptied]:
        try:
            rows.rows.put_back(step, path)
        except OSError as error:  # The script would take it for the step's own.
            names.stop(f"a skipped step's lines cannot be added to {path}: {error}")


def _is_outer(path: str) -> bool:
    return not names.root_of(path) and reads.is_data(path)


def _check(given: str, *, adds: bool, empties: bool) -> None:
    path, homes = os.path.realpath(given), [*map(os.path.realpath, contents.homes)]
    if empties and path in _changed_earlier and path not in rows.may_skip_work and rows.rows.known_bytes(path):
        _emptied.add(path)
    if path in _seen or not _is_outer(path):
        return
    if path not in _changed:
        _changed.add(path)
        _changed_earlier.discard(path)
        with _CHANGES.open("a") as changes:
            changes.write("\n" + json.dumps([host.START, path]))
    note, it = _note_of(path), version_of(path)
    first = size = it.size if it else 0
    start = host.START
    if note.exists():
        first, start = json.loads(note.read_bytes())
    elif not adds:
        return
    _seen.add(path)
    _unmarked[path] = None
    has_more = size > first + rows.rows.known_bytes(path) if _opening.is_text else size not in (0, first)
    if adds and start != host.START and has_more and not note.with_suffix(".steps").exists():
        is_linked = any(names.is_within(os.path.abspath(given), home) for home in (*contents.homes, *homes))  # noqa: PTH100
        if is_linked and not _opening.is_text and Path(given).name not in _read:
            what = f"an earlier start has added to {path}, which lies outside the script's folders, behind a link"
            advice = f"if all after its first {first} bytes is this job's, remove that, or else resume with --in-place"
            names.stop(f"{what}; {advice} to add again")
        rows.warn(path)
    note.write_text(json.dumps([first, host.START]))


def _tell_of_old_lines(given: str) -> None:
    if (path := os.path.realpath(given)) in _continued:
        return
    _continued.add(path)
    old, it = host.SETTING["continues"], version_of(path)
    if it and it.is_file and it.size and it.modified < old["since"]:
        text = (
            f"{given} may get lines twice: this job starts from the script's first line, and adds to that file. "
            f"Its first {it.size} bytes were there before, with any lines that job {old['job']} added."
        )
        host.tell("remark", name=text.encode(errors="replace").decode())


def _audit_continuation(event: str, args: tuple[Any, ...]) -> None:
    if event == "open" and not looking.is_on and args[2] & os.O_APPEND and not args[2] & os.O_TRUNC:
        with suppress(OSError, ValueError), unwatched():
            for given in changed_by(event, args):
                _tell_of_old_lines(given)


def _audit(event: str, args: tuple[Any, ...]) -> None:
    if event in EVENTS and not looking.is_on:
        with suppress(OSError, ValueError), unwatched():  # The call itself says what is wrong with it.
            flags = args[2] if event == "open" else os.O_RDWR if event == "sqlite3.connect" else os.O_WRONLY
            if isinstance(args[0], str | bytes | os.PathLike) and not flags & os.O_WRONLY:
                _read.add((given := os.fsdecode(args[0])).rpartition("/")[2])
                if _changed_earlier and not flags & (os.O_APPEND | os.O_TRUNC):
                    rows.may_skip_work.update(_changed_earlier & {os.path.realpath(given)})
            empties = event == "os.remove" or bool(flags & os.O_TRUNC)
            for given in changed_by(event, args):
                _check(given, adds=bool(flags & os.O_APPEND), empties=empties)


def _open(open_file: Callable[..., Any], /, *args: Any, **keywords: Any) -> Any:
    mode = args[1] if len(args) > 1 else keywords.get("mode")
    if looking.is_on or not isinstance(mode, str) or "a" not in mode or "b" in mode:
        return open_file(*args, **keywords)
    _opening.is_text = True
    try:
        file = open_file(*args, **keywords)
    finally:
        _opening.is_text = False
    with suppress(OSError), unwatched():
        path = "" if isinstance(file.name, int) else os.path.realpath(os.fsdecode(file.name))
        it = version_of(path) if path in _seen else None
        if it and it.is_file and os.path.samestat(os.fstat(file.fileno()), Path(path).stat()):
            rows.rows.follow(file, path)
    return file


def install() -> None:
    if host.SETTING.get("continues"):
        sys.addaudithook(_audit_continuation)
    if not STORE or names.SETTING["in_place"]:
        return
    with suppress(OSError), unwatched(), _CHANGES.open() as changes:
        for line in changes:
            with suppress(ValueError):  # A crash has cut it short.
                start, path = json.loads(line)
                (_changed_earlier.discard if start == host.START else _changed_earlier.add)(path)
    sys.addaudithook(_audit)
    wrap(io, "open", _open)
    builtins.open = io.open
    rows.install()
