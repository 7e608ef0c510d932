"""Finds out what ended the script. Python shows its exit handlers every uncaught exception but `SystemExit`.

To get the exit status, CPython reads that exception's `code` once no frame is left, so this module watches the reads.
It never guesses: see journal/bugs/failed-work-read-as-a-success.md for the ways that did.
"""

import ast
import dis
import functools
import gc
import linecache
import sys
import threading
from typing import NoReturn


class UnknownEnding(Exception):
    """The interpreter has not shown how the script ended."""


def _watch_exit_status() -> list[SystemExit]:
    """Returns a list that gets the `SystemExit` by which the interpreter exits."""
    taken: list[SystemExit] = []
    slot, frame = vars(SystemExit)["code"], sys._getframe

    def code(error: SystemExit) -> object:
        status = slot.__get__(error)
        if frame().f_back is None:
            taken.append(SystemExit(status))  # The original would keep the script's frames alive.
        return status

    if sys.implementation.name == "cpython":
        (attributes,) = gc.get_referents(vars(SystemExit))  # A built-in type refuses setattr.
        attributes["code"] = property(code, slot.__set__, slot.__delete__, slot.__doc__)
        (getattr(sys, "_clear_internal_caches", None) or sys._clear_type_cache)()
    return taken


def _make_exit_raise_an_object() -> None:
    """Python 3.11's `sys.exit` makes its exception only for a handler, so there may be no `code` to read."""
    original = sys.exit

    @functools.wraps(original)
    def exit(status: str | int | None = None, /) -> NoReturn:
        try:
            original(status)
        except SystemExit:
            raise

    for names in vars(sys), vars(sys.modules["__main__"]):
        names.update({name: exit for name, value in names.copy().items() if value is original})


if sys.version_info < (3, 12):
    _make_exit_raise_an_object()
_exits = _watch_exit_status()
_outermost = sys._current_frames().get(threading.main_thread().ident or 0)
while _outermost and _outermost.f_back:
    _outermost = _outermost.f_back


def is_clean_exit(error: BaseException | None) -> bool:
    return isinstance(error, SystemExit) and (error.code is None or (isinstance(error.code, int) and error.code == 0))


def fatal_error() -> BaseException | None:
    """Tells an exit handler by which exception the script has failed, if it has. Raises UnknownEnding."""
    if _exits:
        return None if is_clean_exit(_exits[0]) else _exits[0]
    returned = _outermost and dis.opname[_outermost.f_code.co_code[_outermost.f_lasti]].startswith("RETURN_")
    if returned or hasattr(sys, "ps1"):  # At a prompt, no error ends the process.
        return None
    if isinstance(error := getattr(sys, "last_value", None), BaseException):
        return error
    raise UnknownEnding


def passing_through_finally() -> BaseException | None:
    """The exception for which the caller's ``finally`` is running. One that an ``except`` has caught is no failure."""
    error = sys.exception()
    if error is None or (raised := error.__traceback__) is None:
        return None
    frame = raised.tb_frame  # The exception has come this far.
    try:
        tree = ast.parse("".join(linecache.getlines(frame.f_code.co_filename, frame.f_globals)))
    except (SyntaxError, ValueError):
        return None
    for node in ast.walk(tree):
        if isinstance(node, ast.Try | ast.TryStar) and node.finalbody:
            begins = node.finalbody[0].lineno
            if node.lineno <= raised.tb_lineno < begins <= frame.f_lineno <= (node.end_lineno or begins):
                return error
    return None
