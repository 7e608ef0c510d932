"""Keeps a resume from adding to a file outside its copy what an earlier start has added already.

The user's cache has a note for each such file: its size when the job first added to it, and the last start that did.
A mark beside it says that steps add to the file. A resume skips those, so the size then shows nothing.

A continuation takes the files as they are, and only the script knows what it makes of their old lines.
So its user is told where the new ones begin.
"""

import json
import os
import sys
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from pathlib import Path
from typing import Any

from . import contents, host, names, reads
from .effects import STORE
from .folders import version_of
from .inputs import EVENTS, changed_by
from .versions import looking, unwatched

# Only the latest files are looked at around each step.
_MAX_WATCHED = 1000
# The rest of /dev is the system's, but this is a common scratch folder.
_IN_MEMORY = "/dev/shm/"

_seen: set[str] = set()
_unmarked: dict[str, None] = {}
_read: set[str] = set()
"""Has the last names of the files that the script has read. It may add only what such a file lacks."""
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
    try:
        yield
    finally:
        names.flush()
        with suppress(OSError), unwatched():
            for path in [*_unmarked][-_MAX_WATCHED:]:
                if found.get(path) != version_of(path):
                    _note_of(path).with_suffix(".steps").touch()
                    _unmarked.pop(path, None)


def _check(given: str, *, adds: bool) -> None:
    path, homes = os.path.realpath(given), [*map(os.path.realpath, contents.homes)]
    if path in _seen or names.root_of(path) or not (path.startswith(_IN_MEMORY) or reads.is_data(path)):
        return
    note, it = _note_of(path), version_of(path)
    first = size = it.size if it else 0
    start = host.START
    if note.exists():
        first, start = json.loads(note.read_bytes())
    elif not adds:
        return
    _seen.add(path)
    _unmarked[path] = None
    if adds and start != host.START and size not in (0, first) and not note.with_suffix(".steps").exists():
        what = f"an earlier start has added to {path}, which lies outside the script's folders"
        is_linked = any(names.is_within(os.path.abspath(given), home) for home in (*contents.homes, *homes))  # noqa: PTH100
        if is_linked and Path(given).name not in _read:
            advice = f"if all after its first {first} bytes is this job's, remove that, or else resume with --in-place"
            names.stop(f"{what}, behind a link; {advice} to add again")
        host.tell("note", name=f"This start may repeat lines, as {what}.".encode(errors="replace").decode())
        host.tell("repeats", name=path.encode(errors="replace").decode())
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
            if event == "open" and isinstance(args[0], str | bytes | os.PathLike) and not args[2] & os.O_WRONLY:
                _read.add(os.fsdecode(args[0]).rpartition("/")[2])
            for given in changed_by(event, args):
                _check(given, adds=event == "open" and bool(args[2] & os.O_APPEND))


def install() -> None:
    if host.SETTING.get("continues"):
        sys.addaudithook(_audit_continuation)
    if STORE and not names.SETTING["in_place"]:
        sys.addaudithook(_audit)
