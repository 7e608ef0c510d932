"""What the rest of a script's client tells the debugger. Unless a rerun has ``--pdb``, none is loaded."""

import os
import sys
from collections.abc import Container, Iterable
from importlib.machinery import PathFinder
from pathlib import Path
from types import CodeType, ModuleType
from typing import Any

from . import edition, host
from .hooks import when_imported
from .strands import here

ASKED: Any = host.SETTING.get("debugs")
"""Is a debugging of debug.go, or None."""
PROMPT = "prompt"
"""The strand of a thread that is stopped, as promptStrand in debug.go."""
passed = 0
"""Counts the breakpoints that this process has passed over, and the skipped steps that had one."""


def _debugger() -> Any:
    return sys.modules[f"{__package__}.debugger"]


def is_at_prompt() -> bool:
    return bool(ASKED and here.strand and here.strand.name.partition("/")[0] == PROMPT)


def begin(path: Path) -> None:
    """Comes just before the script's first line."""
    if ASKED:
        _debugger().begin(path)


def join(folder: str) -> None:
    """Comes before a spawned process imports the script. Unlike a forked one, it has no breakpoints yet."""
    if ASKED:
        _debugger().begin(Path(folder, ASKED["main"]), is_first=False)


def follow() -> None:
    """Comes before a thread or a task."""
    if ASKED:
        _debugger().follow()


def end(script: ModuleType, error: BaseException | None) -> None:
    if ASKED:
        _debugger().end(script, error)


def note_passed() -> None:
    global passed
    passed += 1


def may_stop_in(strand: str, words: set[str], codes: Iterable[CodeType], saved: Container[str]) -> bool:
    """Says whether the debugger needs a step that the record has."""
    if not ASKED or _debugger().is_detached():
        return False
    has_command = any(f"{each['strand']}/".startswith(f"{strand}/") for each in ASKED["places"] or ())
    is_marked = "stops" in saved or not words.isdisjoint(("breakpoint", "set_trace"))
    return bool(has_command or is_marked or ("raised" in saved and ASKED["failed"]) or _debugger().has_stop_in(codes))


def _pass_over(*_: object, **__: object) -> None:
    note_passed()
    host.tell(
        "note", name=f"The breakpoint at {host.line()} is passed over; `reprise rerun {host.JOB} --pdb` stops there."
    )


def _import_debugger() -> Any:
    """The script may have a module with the name of one that pdb needs, such as ``code``."""
    before, folder = set(sys.modules), sys.path.pop(0)
    try:
        from . import debugger
    finally:
        sys.path.insert(0, folder)
    for name in sys.modules.keys() - before:
        if "." not in name and PathFinder.find_spec(name, [folder]):
            del sys.modules[name]
    return debugger


def install() -> None:
    """A job's script has no terminal, so its breakpoints are for its reruns."""
    if ASKED:
        hook = _import_debugger().install()
    elif edition.is_before(2) or os.getenv("PYTHONBREAKPOINT"):
        return
    else:
        hook = _pass_over
    sys.breakpointhook = hook
    when_imported("pdb", lambda pdb: setattr(pdb, "set_trace", hook))
