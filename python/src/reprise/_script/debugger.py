"""Python's own debugger on a rerun. Its host has the terminal, and one thread or process at a time has the prompt."""

import atexit
import ctypes
import fcntl
import io
import linecache
import os
import pdb
import sys
import threading
import traceback
from collections.abc import Callable, Iterable, Iterator
from contextlib import contextmanager, redirect_stderr, redirect_stdout, suppress
from pathlib import Path
from types import CodeType, FrameType, ModuleType, TracebackType
from typing import Any, NoReturn

from ..errors import RepriseError
from . import company, host, standstill
from .debugging import ASKED, PROMPT, is_at_prompt
from .hooks import wrap
from .strands import MAIN, entered, here

_CLIENT = str(Path(__file__).parents[1]) + os.sep
_MACHINERY = (str(Path(__file__).parent) + os.sep, _CLIENT + "script.py")
_AT_PROMPT = "the record has only the script's own requests, so the prompt cannot make one"
_FLUSH_LENGTH = 1 << 20

_breaks: dict[str, list[int]] = {}
"""Is that of every thread's debugger."""
_local = threading.local()
_script = Path()
_has_ended_input = False


class _Console(io.TextIOBase):
    """Keeps the start of a line, which may be a prompt."""

    def __init__(self) -> None:
        self._unshown = ""

    def _show(self, text: str, *, takes: bool = False) -> Any:
        return host.tell("prompt", name=text.encode(errors="backslashreplace").decode(), takes=takes).get("answer")

    def write(self, text: str) -> int:
        lines, end, self._unshown = (self._unshown + text).rpartition("\n")
        whole = lines + end
        for start in range(0, len(whole), _FLUSH_LENGTH):
            self._show(whole[start : start + _FLUSH_LENGTH])
        return len(text)

    def readline(self, _size: int = -1) -> str:  # type: ignore[override]
        global _has_ended_input
        prompt, self._unshown = self._unshown, ""
        line = self._show(prompt, takes=True)
        _has_ended_input = line is None
        return line or ""

    def close(self) -> None:
        """``exit()`` would close it."""


@contextmanager
def _turn() -> Iterator[None]:
    """The lock is that of the host's folder, which all processes see, and it ends with its holder."""
    folder = os.open(Path(os.environ["REPRISE_SCRIPT_SOCKET"]).parent, os.O_RDONLY)
    try:
        fcntl.flock(folder, fcntl.LOCK_EX)
        yield
    finally:
        fcntl.flock(folder, fcntl.LOCK_UN)
        os.close(folder)


def _is_own(frame: FrameType) -> bool:
    return host.is_own(frame.f_code.co_filename)


def _is_machinery(frame: FrameType) -> bool:
    """Says whether a frame only starts the script, a cell or a step."""
    return frame.f_code.co_filename.startswith(_MACHINERY) or "-packages/IPython/" in frame.f_code.co_filename


def _outwards(frame: FrameType | None) -> Iterator[FrameType]:
    while frame:
        yield frame
        frame = frame.f_back


def _is_between_statements(frame: FrameType) -> bool:
    """IPython runs each statement of a cell as a module of its own."""
    return frame.f_code.co_name == "<module>" and host.is_cell(frame.f_code.co_filename)


class _Debugger(pdb.Pdb):
    def __init__(self) -> None:
        console: Any = _Console()
        super().__init__(stdin=console, stdout=console, nosigint=True, readrc=False)
        self.console, self.breaks = console, _breaks
        self.why, self.is_last = "", False
        """Why it stops next, and whether the thread can only end from there."""
        self.reset()

    def stop_at(self, frame: FrameType, why: str) -> None:
        """Stops in the middle of a line, where ``set_trace`` would wait for the next."""
        sys.settrace(None)
        self._take(frame)
        self.set_step()
        self.why = why
        self.interaction(frame, None)
        if frame.f_trace:
            sys.settrace(self.trace_dispatch)

    def trace(self, frame: FrameType) -> None:
        """Runs until a breakpoint."""
        self._take(frame)
        self.set_continue()
        sys.settrace(self.trace_dispatch)

    def _take(self, frame: FrameType) -> None:
        self.reset()
        for self.botframe in _outwards(frame):
            self.botframe.f_trace = self.trace_dispatch

    def look_back(self, entry: TracebackType, why: str) -> None:
        sys.settrace(None)
        self.reset()
        self.why, self.is_last = why, True
        self.interaction(None, entry)
        self.is_last = False

    def interaction(self, frame: FrameType | None, entry: Any) -> None:
        with _turn():
            if _has_ended_input:
                self.clear_all_breaks()
                self.set_continue()
                return
            strand = here.strand.name if here.strand else MAIN
            if why := " ".join(filter(None, (self.why, f"It is in {strand}." * (strand != MAIN)))):
                self.message(why)
            self.why = ""
            with standstill.standing(), entered(PROMPT):
                super().interaction(frame, entry)

    def precmd(self, line: str) -> str:
        if self.curframe and not self.is_last:
            _ = self.curframe.f_locals  # Only then are they written back.
        return super().precmd(line)

    def postcmd(self, stop: bool, line: str) -> bool:
        """Before Python 3.13, a variable that was changed outside a trace function must be written back."""
        if sys.version_info < (3, 13) and self.curframe and not self.is_last:
            ctypes.pythonapi.PyFrame_LocalsToFast(ctypes.py_object(self.curframe), 0)
        return super().postcmd(stop, line)

    def get_stack(self, f: FrameType | None, t: Any) -> tuple[list[tuple[FrameType, int]], int]:
        """Leaves out the machinery. After an exception, the script's innermost frame comes first."""
        stack, chosen = super().get_stack(f, t)
        own = [n for n, (frame, _) in enumerate(stack) if _is_own(frame)]
        chosen = own[-1] if own and f is None else chosen
        first = own[0] if own else 0
        shown = sorted({chosen, *(n for n in range(first, len(stack)) if not _is_machinery(stack[n][0]))})
        return [stack[n] for n in shown], shown.index(chosen)

    def stop_here(self, frame: FrameType) -> bool:
        """A step goes into libraries that the script calls, but through this client and what that calls."""
        if not super().stop_here(frame):
            return False
        if frame is self.stopframe and not _is_machinery(frame):
            return True
        for each in _outwards(frame):
            if _is_own(each) or _is_machinery(each) or each.f_code.co_filename.startswith(_CLIENT):
                return _is_own(each)
        return False

    def user_call(self, frame: FrameType, argument_list: Any) -> None:
        if not _is_between_statements(frame):
            super().user_call(frame, argument_list)

    def user_return(self, frame: FrameType, return_value: Any) -> None:
        if not _is_between_statements(frame):
            super().user_return(frame, return_value)

    def lookupmodule(self, filename: str) -> str | None:
        """Takes a cell by its number or its name, and a file beside the script."""
        for name in f"{_script}[{filename}]", str(_script.parent / filename):
            if linecache.getlines(name):
                return name
        return super().lookupmodule(filename)

    def do_quit(self, arg: str) -> bool:
        if not self.is_last:
            host.tell("quit")
        return True

    do_q = do_exit = do_quit

    def do_EOF(self, arg: str) -> bool:
        """At the end of piped input, the script runs on."""
        if _has_ended_input:
            self.clear_all_breaks()
            return bool(self.do_continue(""))
        self.message("")
        return self.do_quit(arg)

    def clear_all_breaks(self) -> None:
        super().clear_all_breaks()
        _breaks.clear()
        self.breaks = _breaks

    def do_interact(self, arg: str) -> None:
        before, sys.stdin = sys.stdin, self.console
        try:
            with redirect_stdout(self.console), redirect_stderr(self.console), suppress(SystemExit):
                super().do_interact(arg)
        finally:
            sys.stdin = before

    def do_run(self, arg: str) -> None:
        self.error("to start again, quit and rerun")

    do_restart = do_run

    def default(self, line: str) -> None:
        """``exit()`` quits, and is not the script's."""
        self.do_quit("") if line.strip() in ("exit()", "quit()") else super().default(line)


for _name in "quit", "EOF", "interact", "run":
    getattr(_Debugger, f"do_{_name}").__doc__ = getattr(pdb.Pdb, f"do_{_name}").__doc__  # for help


def _debugger() -> _Debugger:
    if not hasattr(_local, "debugger"):
        _local.debugger = _Debugger()
    found: _Debugger = _local.debugger
    return found


def _scripts_frame() -> FrameType:
    """Returns the innermost, or if this thread has none, that of the library which asks."""
    frames = [each for each in _outwards(sys._getframe()) if not _is_machinery(each)]
    return next(filter(_is_own, frames), frames[0])


def _at_breakpoint(*_: object, header: str = "", **__: object) -> None:
    if not is_at_prompt():
        _debugger().stop_at(sys._getframe(1), header)


def _at_place(strand: str, position: int) -> None:
    if is_at_prompt():
        raise RepriseError(_AT_PROMPT)
    if whys := [
        each["why"] for each in ASKED["places"] or () if (each["strand"], each["position"]) == (strand, position)
    ]:
        _debugger().stop_at(_scripts_frame(), " ".join(whys))


def _on_difference(text: str) -> NoReturn:
    if not is_at_prompt():
        (debugger := _debugger()).is_last = True
        debugger.stop_at(_scripts_frame(), f"The rerun cannot go on from here, as {text}")
        host.tell("quit", takes=True)
    raise RepriseError(text)


def _after_exception(error: BaseException) -> None:
    if entry := host.from_own_code(error.__traceback__):
        said = traceback.format_exception_only(error)[0].strip()
        _debugger().look_back(entry, f"Stopped after {said}")


def _in_thread(report: Callable[[Any], None], failure: Any) -> None:
    report(failure)
    if not isinstance(failure.exc_value, SystemExit) and not is_at_prompt():
        _after_exception(failure.exc_value)


def is_detached() -> bool:
    return _has_ended_input


def has_stop_in(codes: Iterable[CodeType]) -> bool:
    """Says whether this thread is stepping into a call, or that code or any library has a breakpoint."""
    debugger = _debugger()
    if not all(map(host.is_own, _breaks)):
        return True
    if sys.gettrace() and debugger.stopframe is None and debugger.stoplineno == 0:
        return True
    for code in codes:
        lines = _breaks.get(debugger.canonic(code.co_filename), ())
        inner = (each for each in code.co_consts if isinstance(each, CodeType))
        if lines and (code.co_firstlineno in lines or any(line in lines for *_, line in code.co_lines())):
            return True
        if lines and has_stop_in(inner):
            return True
    return False


def follow() -> None:
    if _breaks and not sys.gettrace() and not is_at_prompt():
        _debugger().trace(sys._getframe())


def _misses_cells(notebook: Path, place: str) -> str:
    """Says why a place is in none of a notebook's cells, unless it names a file."""
    cell, colon, line = (part.strip() for part in place.rpartition(":"))
    if not colon:
        return "give a notebook's line as CELL:LINE, such as 3:1"
    if not cell.isdecimal() or not line.isdecimal():
        return ""
    if not (length := len(linecache.getlines(f"{notebook}[{cell}]"))):
        return f"the notebook has no code in cell {cell}; count only its code cells, from 1"
    return f"cell {cell} ends at line {length}; count only code cells, from 1" if int(line) > length else ""


def begin(path: Path, *, is_first: bool = True) -> None:
    """The script's first process says what is wrong with a line."""
    global _script
    _script, debugger = path, _debugger()
    for line in ASKED["lines"] or ():
        debugger.stdout = said = io.StringIO()
        debugger.do_break(line if ":" in line.partition(",")[0] else f"{path}:{line}")
        debugger.stdout = debugger.console
        if not is_first:
            continue
        if host.is_cell(f"{path}[]") and (problem := _misses_cells(path, line.partition(",")[0])):
            host.tell("quit", name=f"--at-line {line}: {problem}")
        elif not said.getvalue().startswith("Breakpoint"):
            host.tell("quit", name=f"--at-line {line}: {said.getvalue().lstrip('* ').strip()}")
    follow()


def end(script: ModuleType, error: BaseException | None) -> None:
    """A script that has stopped nowhere stops at its end, for its global variables."""
    sys.settrace(None)
    if os.getpid() != company.script_pid:
        return
    if error:
        _after_exception(error)
    elif not standstill.has_stood():
        frame = eval(compile("__import__('sys')._getframe()", "<the end of the script>", "eval"), vars(script))
        _debugger().look_back(TracebackType(None, frame, frame.f_lasti, 1), "The script has ended, and made no stop.")


def _await_prompt() -> None:
    with _turn():
        pass


def install() -> Callable[..., None]:
    """Returns what a breakpoint calls."""
    standstill.install()
    host.at_place.append(_at_place)
    host.on_difference.append(_on_difference)
    wrap(threading, "excepthook", _in_thread)
    atexit.register(_await_prompt)  # A daemon thread may have it.
    return _at_breakpoint
