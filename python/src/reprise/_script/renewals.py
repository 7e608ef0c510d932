"""Finds the steps that wrote to a file outside the script's folders which the script had begun anew.

A resume begins that file anew too, and so wipes out what those steps wrote. Their entries have short hashes of such
paths under ``fills``, and say if they also built on another outer file, which a second call would change ``twice``.
"""

import os
import sys
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

from .._wire import Json
from . import additions, host, names
from .folders import Version, version_of
from .inputs import EVENTS, changed_by
from .versions import looking, unwatched

# Only the latest paths are looked at around each step.
_MAX_WATCHED = 1000

_outer: dict[str, str] = {}
"""Has the paths that this start has changed. Those that it has emptied, replaced or removed have their hashes."""


@dataclass(eq=False)
class _Watch:
    outer: dict[str, str]
    found: dict[str, Version | None]
    overwrites: dict[str, bool] = field(default_factory=dict)
    """Says of each path whether the call's first use of it was to overwrite it."""

    def tag_of(self, path: str) -> str:
        return next(filter(None, (self.outer.get(str(each)) for each in (path, *Path(path).parents))), "")

    def answer(self) -> Json:
        now = {path: new for path, old in self.found.items() if (new := version_of(path)) != old}
        if not (tags := {self.tag_of(path) for path, new in now.items() if new and new.is_file} - {""}):
            return {}
        is_safe = all(self.tag_of(path) or self.overwrites.get(path) for path in now)
        return {"fills": sorted(tags)} | ({} if is_safe else {"twice": True})


_watches: list[_Watch] = []


@contextmanager
def watched() -> Iterator[Json]:
    """Gives a dict that gets what the call's entry needs. What a call renews counts only for the calls within it."""
    left: Json = {}
    outer = _outer.copy()
    if is_wanted := any(outer.values()):
        names.flush()
    with unwatched():
        _watches.append(watch := _Watch(outer, {each: version_of(each) for each in outer if is_wanted}))
    try:
        yield left
    finally:
        _watches.remove(watch)
        for path in watch.overwrites.keys() & _outer.keys():
            _outer[path] = outer.get(path, "")
        if is_wanted:
            names.flush()
            with unwatched():
                left |= watch.answer()


def wiped(answer: Json) -> str:
    """Names a file or folder in which this start has wiped out a saved step's work, if that can be done again."""
    if not (tags := set(answer.get("fills", ()))) or host.SETTING["reruns"]:
        return ""
    paths = [path.encode(errors="replace").decode() for path, tag in _outer.copy().items() if tag in tags]
    if len(paths) == len(tags) and not answer.get("twice"):
        return min(paths)
    for path in paths:
        host.tell("note", name=f"{path} lacks what a skipped step wrote, as that also changes other files out there.")
        host.tell("repeats", name=path)
    return ""


def _note(given: str, *, overwrites: bool, removes: bool) -> None:
    if not additions.is_outer(path := os.path.realpath(given)) or additions.is_log(given):
        return
    for watch in _watches:
        watch.found.setdefault(path, version_of(path))
        watch.overwrites.setdefault(path, overwrites)
    tag = host.digest(f"{host.JOB} {path!a}").hex()[:8] if overwrites or removes else ""
    _outer[path] = _outer.pop(path, "") or tag
    if len(_outer) > _MAX_WATCHED:
        _outer.pop(next(iter(_outer.copy())), None)


def _audit(event: str, args: tuple[Any, ...]) -> None:
    if event not in EVENTS or looking.is_on:
        return
    with suppress(OSError, ValueError), unwatched():  # The call itself says what is wrong with it.
        for n, given in enumerate(changed := changed_by(event, args)):
            overwrites = (event, n) == ("os.rename", 1) or (event == "open" and bool(args[2] & os.O_TRUNC))
            _note(given, overwrites=overwrites, removes=event in ("os.rename", "os.remove", "shutil.rmtree"))
        if event == "open" and not changed and not isinstance(args[0], int):
            for watch in (each for each in _watches if each.found):
                watch.overwrites.setdefault(os.path.realpath(os.fsdecode(args[0])), False)


def install() -> None:
    if names.ROOTS:
        sys.addaudithook(_audit)
