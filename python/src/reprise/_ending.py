"""Finds out what ended the script. Python shows its exit handlers every uncaught exception but `SystemExit`."""

import dis
import functools
import sys
import threading
import traceback
from collections.abc import Callable
from types import CodeType
from typing import NoReturn

_Watch = Callable[[], SystemExit | None]
_UNRESERVED_TOOLS = (4, 3)


def _in_main_thread() -> bool:
    return threading.get_ident() == threading.main_thread().ident


def _watch_unwinding() -> _Watch | None:
    """Sees a `SystemExit` leave the main thread's outermost frame. It needs Python 3.12 and a free tool id."""
    if sys.version_info >= (3, 12):
        seen: SystemExit | None = None

        def unwound(_code: CodeType, _offset: int, error: BaseException) -> None:
            nonlocal seen
            if isinstance(error, SystemExit) and sys._getframe(1).f_back is None and _in_main_thread():
                seen = SystemExit(error.code)  # The original would keep the script's frames alive.

        for tool in _UNRESERVED_TOOLS:
            if sys.monitoring.get_tool(tool) is None:
                sys.monitoring.use_tool_id(tool, "reprise")
                sys.monitoring.register_callback(tool, sys.monitoring.events.PY_UNWIND, unwound)
                sys.monitoring.set_events(tool, sys.monitoring.events.PY_UNWIND)
                return lambda: seen
    return None


def _watch_last_instruction() -> _Watch:
    """Sees whether the outermost frame returned. If it did not, only a call of `sys.exit` shows the status."""
    *_, (outermost, _line) = traceback.walk_stack(sys._current_frames()[threading.main_thread().ident or 0])
    original = sys.exit
    statuses: dict[int, str | int | None] = {}  # By the frame's instruction, since a script may catch one and go on.

    @functools.wraps(original)
    def exit(status: str | int | None = None, /) -> NoReturn:
        if _in_main_thread():
            statuses[outermost.f_lasti] = status
        original(status)

    def ending() -> SystemExit | None:
        last = outermost.f_lasti
        name = dis.opname[outermost.f_code.co_code[last]]
        if name.startswith("RETURN_"):
            return None
        if name == "RERAISE":  # The end of a `finally`.
            last = next(reversed(statuses), last)
        return SystemExit(statuses.get(last, "its status is unknown; close the session, or end with sys.exit"))

    sys.exit = exit
    return ending


_system_exit = _watch_unwinding() or _watch_last_instruction()


def fatal_error() -> BaseException | None:
    """Tells an exit handler by which exception the script has failed, if it has."""
    if hasattr(sys, "ps1"):  # At a prompt, no error ends the process.
        return None
    ending = _system_exit()
    clean = ending is None or ending.code is None or (isinstance(ending.code, int) and ending.code == 0)
    return getattr(sys, "last_value", None if clean else ending)
