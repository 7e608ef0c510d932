"""Runs a notebook's cells in this process, as Jupyter would, and tells the host what they show. See executed.go."""

import ast
import asyncio
import base64
import json
import linecache
import os
import re
import subprocess
import sys
import tempfile
import traceback
import warnings
from collections.abc import Iterator, Mapping
from contextlib import contextmanager
from pathlib import Path
from types import FrameType, ModuleType
from typing import Any

from . import debugging, host, inputs

try:
    import nbformat
    from IPython.core.compilerop import CachingCompiler
    from IPython.core.displayhook import DisplayHook
    from IPython.core.displaypub import DisplayPublisher
    from IPython.core.interactiveshell import InteractiveShell
    from traitlets.config import Config
except ModuleNotFoundError as missing:
    advice = f"a notebook needs the packages ipython and nbformat, and {sys.executable} lacks {missing.name}"
    raise ModuleNotFoundError(advice) from None

_INLINE = "module://matplotlib_inline.backend_inline"


def _tell(**event: Any) -> None:
    host.tell("notebook", body=event)


def _plain(value: Any) -> Any:
    """Returns what JSON can hold of an object's representation."""
    if isinstance(value, Mapping):
        return {str(key): _plain(each) for key, each in value.items()}
    if isinstance(value, list | tuple):
        return list(map(_plain, value))
    if isinstance(value, bytes):
        return base64.b64encode(value).decode()
    if isinstance(value, float):
        return value if abs(value) < float("inf") else None
    if hasattr(value, "tolist"):
        return _plain(value.tolist())
    return value if isinstance(value, int | None) else str(value).encode(errors="replace").decode()


def _output(kind: str, data: object, metadata: object, **more: object) -> object:
    return {"output_type": kind, "data": _plain(data), "metadata": _plain(metadata or {}), **more}


class _Publisher(DisplayPublisher):
    shown = 0
    """A step that adds to it is never skipped, as the record has only what steps print."""

    def publish(self, data: Any, metadata: Any = None, *_: Any, **options: Any) -> None:
        self.shown += 1
        display = str((options.get("transient") or {}).get("display_id") or "")
        _tell(output=_output("display_data", data, metadata), display=display, updates=bool(options.get("update")))

    def clear_output(self, wait: bool = False) -> None:
        self.shown += 1
        _tell(clear=True, waits=bool(wait))


class _LastValue(DisplayHook):
    def write_output_prompt(self) -> None:
        """Only the executed copy has the value."""

    def write_format_data(self, format_dict: Any, md_dict: Any = None) -> None:
        _tell(output=_output("execute_result", format_dict, md_dict, execution_count=Shell.instance().count))

    def finish_displayhook(self) -> None:
        self._is_active = False


class _Compiler(CachingCompiler):
    """Gives all code its cell's name and lines, also what a magic such as ``%%time`` compiles."""

    def cache(self, *_: Any, **__: Any) -> str:
        return _place_of_code()[0]

    def ast_parse(self, source: str, filename: str = "", symbol: str = "exec") -> ast.AST:
        name, lines_before = _place_of_code()
        tree: ast.AST = super().ast_parse(source, name, symbol)
        return ast.increment_lineno(tree, lines_before)

    def __call__(self, source: Any, filename: str, *args: Any, **options: Any) -> Any:
        return super().__call__(source, _place_of_code()[0], *args, **options)


def _magics_caller() -> FrameType | None:
    """Returns the innermost frame of a cell, if there is any."""
    frames = (frame for frame, _ in traceback.walk_stack(sys._getframe()))
    return next((each for each in frames if host.is_cell(each.f_code.co_filename)), None)


def _place_of_code() -> tuple[str, int]:
    """Returns the cell of the code that is being compiled, and how many of its lines come before that."""
    if frame := _magics_caller():
        name, line = frame.f_code.co_filename, frame.f_lineno
        return name, line - (not linecache.getline(name, line).lstrip().startswith("%%"))
    name = Shell.instance().cell
    return name, next((n for n, line in enumerate(linecache.getlines(name)) if line.strip()), 0)


class Shell(InteractiveShell):
    cell, count = "", 0
    """The name and the execution count of the running cell."""
    failure: BaseException | None = None

    def init_virtualenv(self) -> None:
        """The packages are those of the interpreter, as for a script."""

    def enable_gui(self, gui: str | None = None) -> None:
        """There is no window."""

    def enable_matplotlib(self, gui: str | None = None) -> Any:
        """A plot for a window or a widget goes into the executed copy too."""
        return super().enable_matplotlib(gui if gui == "agg" else "inline")

    @contextmanager
    def _tee(self, channel: object) -> Iterator[None]:
        """IPython would keep a copy of all that is printed."""
        yield

    def system(self, cmd: str) -> None:
        """Runs a ``!`` line without the terminal that IPython would make for it."""
        pipe = None if sys.stdout is sys.__stdout__ else subprocess.PIPE
        shell = next(filter(os.path.exists, ("/bin/bash", "/bin/sh")))
        done = subprocess.run([shell, "-c", self.var_expand(cmd, depth=1)], stdout=pipe, stderr=pipe, check=False)
        for text, stream in (done.stdout, sys.stdout), (done.stderr, sys.stderr):
            if text:
                stream.write(text.decode(errors="replace"))
        self.user_ns["_exit_code"] = done.returncode

    def showtraceback(self, exc_tuple: Any = None, *_: Any, **__: Any) -> None:
        """Magics such as ``%run`` only show their exception, and it fails the cell all the same."""
        if not (error := exc_tuple[1] if exc_tuple else sys.exception()):
            return
        if sys._getframe(1).f_globals.get("__name__") in ("IPython.core.formatters", "IPython.core.events"):
            traceback.print_exception(error)  # Jupyter too goes on after a value that cannot be shown.
        else:
            self.failure = self.failure or error

    def showsyntaxerror(self, *_: Any, **__: Any) -> None:
        self.showtraceback()

    showindentationerror = showsyntaxerror


def _read(path: Path) -> Any:
    """Leaves out all that an earlier run has stored."""
    saved = {"metadata": {}, "nbformat_minor": 0} | json.loads(path.read_text("utf-8-sig"))
    for cell in saved.get("cells") or ():
        cell.setdefault("metadata", {})
    book = nbformat.convert(nbformat.versions[saved["nbformat"]].to_notebook_json(saved), 4)
    book.metadata.pop("widgets", None)
    for n, cell in enumerate(book.cells):
        cell.metadata.pop("execution", None)
        if book.nbformat_minor >= 5:
            cell.setdefault("id", f"cell-{n}")
        if cell.cell_type == "code":
            cell.update(source=cell.get("source") or "", outputs=[], execution_count=None)
    return book


def _start_shell(script: ModuleType) -> Shell:
    os.environ["MPLBACKEND"] = _INLINE
    # The history has a thread and a file, and the rest would draw for a terminal.
    config = Config(HistoryManager={"enabled": False}, InteractiveShell={"colors": "nocolor"})
    parts = {"display_pub_class": _Publisher, "displayhook_class": _LastValue, "compiler_class": _Compiler}
    with tempfile.TemporaryDirectory() as unused:
        shell: Shell = Shell.instance(config=config, ipython_dir=unused, user_module=script, **parts)
    shell.db = {}
    shell.set_hook("show_in_pager", lambda *_, **__: None)  # Help is no output of a cell.
    shell.register_magic_function(lambda _: None, magic_name="autosave")  # Only a kernel has it.
    shell.display_formatter.active_types = shell.display_formatter.format_types
    shell.push({"exit": sys.exit, "quit": sys.exit}, interactive=False)
    warnings.filterwarnings("ignore", "To exit: use")
    return shell


def _share_a_loop(shell: Shell, sources: list[str]) -> None:
    """Under Jupyter all cells run in one event loop. One that never awaits gets none, and can make its own."""
    may_await = (each for each in sources if re.search(r"\b(await|async)\b", each))
    if any(shell.should_run_async(each, transformed_cell=_transformed(shell, each)) for each in may_await):
        shell.loop_runner = asyncio.Runner().run
        shell.should_run_async = lambda *_, **__: not _magics_caller()


def _transformed(shell: Shell, source: str) -> str:
    try:
        return str(shell.transform_cell(source))
    except Exception:  # The cell fails when its turn comes.
        return ""


def _run_cell(shell: Shell, source: str) -> BaseException | None:
    shell.failure, shell.execution_count = None, shell.count
    result = shell.run_cell(source, store_history=True)
    error: BaseException | None = shell.failure or result.error_before_exec or result.error_in_exec
    if error and not (isinstance(error, SystemExit) and not error.code):
        error.__traceback__ = host.from_own_code(error.__traceback__)
        lines = "".join(traceback.format_exception(error)).splitlines()
        shown = {"output_type": "error", "ename": type(error).__name__, "evalue": error, "traceback": lines}
        _tell(output=_plain(shown))
    return error


def run(path: Path, script: ModuleType) -> None:
    """Raises the exception of the first cell that fails."""
    book = _read(path)
    inputs.vouch(path)
    _tell(book=_plain(book))
    shell = _start_shell(script)
    code = [(n, cell) for n, cell in enumerate(book.cells) if cell.cell_type == "code" and cell.source.strip()]
    _share_a_loop(shell, [cell.source for _, cell in code])
    for count, (_, cell) in enumerate(code, 1):
        name, lines = f"{path}[{count}]", [line + "\n" for line in re.split(r"\r\n?|\n", cell.source)]
        linecache.cache[name] = len(cell.source), None, lines, name
    if sys.excepthook is sys.__excepthook__:  # That looks for lines only in files.
        sys.excepthook = traceback.print_exception
    debugging.begin(path)
    try:
        for shell.count, (position, cell) in enumerate(code, 1):
            shell.cell, tags = f"{path}[{shell.count}]", cell.metadata.get("tags") or ()
            if "skip-execution" not in tags:
                _tell(cell=position, count=shell.count)
                if (error := _run_cell(shell, cell.source)) and "raises-exception" not in tags:
                    raise error
    finally:
        _tell(cell=-1)  # What is printed from here on is no cell's.
