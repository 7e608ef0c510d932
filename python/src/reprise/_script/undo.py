"""Begins a resume with the files as its job found them. What it takes out of a folder is set aside."""

import json
import os
import shutil
import tempfile
from collections.abc import Iterator
from contextlib import suppress
from dataclasses import dataclass
from functools import cache
from pathlib import Path
from typing import Any, NamedTuple

from . import contents, host, ledger
from .versions import OF_FOLDERS, Version, read, state_of, unwatched, version_of

own: set[Path] = set()
"""Has the files that hold nothing but what this start has found or made."""
shared: set[Path] = set()
"""Has those that could not be taken back."""
ahead: set[Path] = set()
"""Has those of them that still have what the recorded steps built on them."""
_aside: dict[Path, list["_Aside"]] = {}
# A larger file that is always written whole is taken for a checkpoint, which its next version replaces.
_MAX_SPARED_BYTES = 1 << 20


class _Aside(NamedTuple):
    path: Path
    start: int
    has_rows: bool


@cache
def origin(state: str) -> str:
    """Says whether a file's content is that of an ``input``, or is named by a recorded ``step``."""
    return str(host.tell("origin", name=state)["answer"])


@dataclass
class _History:
    """What the ledger has of one file."""

    first: Version | None
    last: Version | None
    until_ns: int = 0
    added: int = 0
    """Counts the job's bytes that ``last`` lacks."""
    appended: int = 0
    stays: bool = False
    is_rewritten: bool = False
    is_built: bool = False
    is_steps: bool = False
    mark: str = ""

    @property
    def is_sign(self) -> bool:
        """Says that nothing recorded or repeated can build on it. A script may leave such a file for its next start."""
        is_data = (self.is_built or self.is_steps) and self.last and self.last.size
        return not self.first and self.until_ns > 0 and not is_data

    def see(self, now: Version | None) -> None:
        last, self.last = self.last, now
        if now == last:
            return
        growth = now.size - (last.size if last else 0) if now and now.inode == (last or now).inode else -1
        if (0 if last else -1) < growth <= self.added:
            self.added, self.appended = self.added - growth, self.appended + growth
        elif (now.changed_ns if now else 0) >= self.until_ns:
            self.stays = True
        if self.until_ns:  # It may have been cut short, so its growth says nothing.
            self.added = 0

    def take(self, word: str, detail: Any = None, until_ns: int = 0) -> None:
        if word == "adds":
            self.added += detail
        elif word == "built":
            self.is_built, self.mark = True, self.mark or detail
        elif word == "step":
            self.is_steps = True
        elif word == "stays":
            self.stays = True
        else:
            if word != "appends" or self.until_ns:  # Those who append at once do not list their looks in order.
                self.see(detail and Version(*detail))
            self.until_ns = until_ns
            self.is_rewritten |= word in ("updates", "opens", "change")
            self.is_built |= word in ("updates", "appends")
            self.mark = "" if word in ("opens", "change") else self.mark

    def can_undo(self, path: Path) -> bool:
        if self.stays or not self.first:
            return not self.stays
        if self.is_rewritten:
            return bool((copy := version_of(ledger.copy_of(path))) and copy.size >= self.first.size)
        return self.first.is_file and self.first.size + self.appended == (self.last or OF_FOLDERS).size


def _lines(home: str) -> Iterator[tuple[Path, str, list[Any]]]:
    with suppress(OSError), Path(home, ledger.NAME, ledger.LINES).open("rb") as lines:
        for line in lines:
            with suppress(ValueError):  # A crash has cut it short.
                name, word, *details = json.loads(line)
                yield Path(home, name), word, details


def _histories(home: str) -> dict[Path, _History]:
    found: dict[Path, _History] = {}
    ledger.await_earlier_start(home)
    for path, word, details in _lines(home):
        if path not in found:
            first = Version(*details[0]) if details and isinstance(details[0], list) else None
            found[path] = _History(first, first, stays=len(details) != 2)
        if word == "undone":
            del found[path]
        elif word == "aside":
            _aside.setdefault(path, []).append(_Aside(Path(home, ledger.NAME, details[0]), *details[1:]))
        elif word == "from":
            source = Path(home, details[0])
            found[path].stays |= source not in found or not found[source].can_undo(source)
        else:
            found[path].take(word, *details)
    for path, each in found.items():
        each.see(version_of(path))
    return {path: each for path, each in found.items() if ledger.homes_of(path)}


@cache
def _folder_aside(home: str) -> Path:
    host.tell("note", name=f"Until the script has rewritten its files, they are set aside in {ledger.NAME}.")
    return Path(tempfile.mkdtemp(prefix="aside-", dir=Path(home, ledger.NAME)))


def _undo(home: str, path: Path, history: _History) -> None:
    first, last = history.first, history.last
    start = first.size if first and not history.is_rewritten else 0
    if last == OF_FOLDERS:
        path.rmdir()
    elif last:
        (aside := _folder_aside(home) / path.relative_to(home)).parent.mkdir(parents=True, exist_ok=True)
        if first:
            with path.open("rb") as file, aside.open("wb") as copy:
                file.seek(start)
                shutil.copyfileobj(file, copy)
        else:
            shutil.move(path, aside)
        _aside.setdefault(path, []).append(_Aside(aside, start, history.is_built))
        ledger.write(path, "aside", str(aside.relative_to(Path(home, ledger.NAME))), start, history.is_built)
    if first and history.is_rewritten:
        shutil.copy2(ledger.copy_of(path), path)
    if first and path.stat().st_size > first.size:
        os.truncate(path, first.size)


def _held_by_folders(histories: dict[Path, _History], undoable: set[Path]) -> set[Path]:
    """A script may take a folder for a sign that it has filled it, so one that cannot go keeps all its files."""
    folders = (path for path, each in histories.items() if each.last == OF_FOLDERS)
    staying = {path for path in folders if not undoable.issuperset([path, *path.rglob("*")])}
    return {path for path in undoable if not staying.isdisjoint([path, *path.parents])}


def _rewind(home: str, histories: dict[Path, _History]) -> None:
    """A file stays if it may have another's work, or if only running its steps again could build it up again."""
    undoable = {path for path, it in histories.items() if it.can_undo(path) and not (it.mark and origin(it.mark))}
    held = _held_by_folders(histories, undoable)
    for path, history in sorted(histories.items(), reverse=True):
        is_undone = history.last == history.first
        if not is_undone and path in undoable and path not in held:
            with suppress(OSError):
                _undo(home, path, history)
                is_undone = True
        if is_undone or not history.last or (history.is_built and origin(state_of(path)) == "input"):
            own.add(path)
            ledger.write(path, "undone")
            ledger.copy_of(path).unlink(missing_ok=True)
        else:
            ahead.update([path] * history.is_built)
            (own if path in held else shared).add(path)


def rewind() -> None:
    homes = {home: _histories(home) for home in set(contents.homes)}
    if not all(each.is_sign for histories in homes.values() for each in histories.values()):
        for home, histories in homes.items():
            _rewind(home, histories)


def start_of(path: Path, size: int) -> bytes:
    """Returns the first bytes that a file had before the resume, if it was set aside."""
    whole = [each.path for each in _aside.get(path, ()) if not each.start and version_of(each.path)]
    return read(whole[-1], 0, size) if whole else b""


def aside_with(path: Path, state: str) -> Path | None:
    """Finds a whole file that was set aside."""
    whole = (each.path for each in _aside.get(path, ()) if not each.start and version_of(each.path))
    return next((each for each in whole if state_of(each) == state), None)


def _is_needless(aside: _Aside, path: Path) -> bool:
    if not (old := version_of(aside.path)):
        return True
    is_replaced = not aside.has_rows and _MAX_SPARED_BYTES < old.size <= (version_of(path) or OF_FOLDERS).size
    return is_replaced or state_of(path, aside.start, old.size) == state_of(aside.path)


def tidy() -> None:
    """Deletes what was set aside and has been written again, and puts back what this start has not come to."""
    left = []
    for path, aside in ((path, each) for path, versions in _aside.items() for each in reversed(versions)):
        with suppress(OSError), unwatched():
            if _is_needless(aside, path):
                aside.path.unlink(missing_ok=True)
            elif version_of(path) or path in ledger.made:
                left.append(aside.path)
            else:
                path.parent.mkdir(parents=True, exist_ok=True)
                shutil.move(aside.path, path)
            os.removedirs(aside.path.parent)
    if left:
        where = str(left[0]).encode(errors="replace").decode()
        host.tell("note", name=f"Files that had other content before the resume are kept, such as {where}.")
