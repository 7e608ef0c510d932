"""Keeps a resume from adding to a file outside its copy what an earlier start has added already.

The user's cache has a note for each such file: its size when the job first added to it, and the last start that did.
"""

import json
import os
import sys
from contextlib import suppress
from pathlib import Path
from typing import Any

from . import contents, host, names, reads
from .effects import STORE
from .folders import version_of
from .inputs import EVENTS, changed_by
from .versions import looking, unwatched

accounted: dict[str, int] = {}
"""Has the sizes at which skipped steps left such files."""
_seen: set[str] = set()


def _check(given: str, *, adds: bool) -> None:
    path, homes = os.path.realpath(given), [*map(os.path.realpath, contents.homes)]
    if path in _seen or names.root_of(path) or not reads.is_data(path):
        return
    note, it = Path(STORE, "added-" + host.digest(ascii(path)).hex()[:32]), version_of(path)
    first = size = it.size if it else 0
    start = host.START
    if note.exists():
        first, start = json.loads(note.read_bytes())
    elif not adds:
        return
    _seen.add(path)
    if adds and start != host.START and size not in (0, first, accounted.get(path)):
        what = f"an earlier start has added to {path}, which lies outside the script's folders"
        if any(names.is_within(os.path.abspath(given), home) for home in (*contents.homes, *homes)):  # noqa: PTH100
            names.stop(f"{what}, behind a link; cut it back to {first} bytes, or resume with --in-place to add again")
        host.tell("note", name=f"This start may repeat lines, as {what}.".encode(errors="replace").decode())
    note.write_text(json.dumps([first, host.START]))


def _audit(event: str, args: tuple[Any, ...]) -> None:
    if event in EVENTS and not looking.is_on:
        with suppress(OSError, ValueError), unwatched():  # The call itself says what is wrong with it.
            for given in changed_by(event, args):
                _check(given, adds=event == "open" and bool(args[2] & os.O_APPEND))


def install() -> None:
    if STORE and not names.SETTING["in_place"]:
        sys.addaudithook(_audit)
