"""Sees what goes into the files that a script holds open. A step may write to one through ``print`` or a logger."""

import builtins
import io
import os
import sys
import weakref
from collections.abc import Callable, Iterator
from contextlib import suppress
from functools import partial
from pathlib import Path
from typing import Any

from . import repeats
from .hooks import wrap
from .versions import homes_of, version_of

_texts: dict[weakref.ref[io.TextIOWrapper], Path] = {}


def _open_texts() -> Iterator[tuple[io.TextIOWrapper, Path]]:
    return ((file, path) for held, path in _texts.copy().items() if (file := held()))


def flush() -> None:
    for file, _ in _open_texts():
        with suppress(OSError, ValueError):  # It is closed, or its own next write will fail.
            file.flush()


def send(path: Path, content: bytes) -> None:
    """Adds to a file through the script's own handle, if it has one, whose position then moves on."""
    for file in (file for file, each in _open_texts() if each == path):
        with suppress(ValueError):
            file.buffer.write(content)
            file.flush()
            return
    path.parent.mkdir(parents=True, exist_ok=True)
    with path.open("ab") as own:
        own.write(content)


def install(take: Callable[[Path, memoryview, bool], None]) -> None:
    """``take`` gets each piece that is about to be appended or to go into a text file, and whether it is the latter."""

    def open_watched(open_file: Callable[..., Any], /, *args: Any, **keywords: Any) -> Any:
        file = open_file(*args, **keywords)
        raw, is_text = getattr(getattr(file, "buffer", file), "raw", None), isinstance(file, io.TextIOWrapper)
        if not raw or isinstance(raw.name, int) or not ("a" in raw.mode or (is_text and raw.writable())):
            return file
        path = Path(os.path.abspath(os.fsdecode(raw.name)))  # noqa: PTH100
        # With an opener, as for a temporary file, the name may be another file's.
        it = homes_of(path) and version_of(path, follows=True)
        if it and it.is_file and it.inode == os.fstat(raw.fileno()).st_ino:
            held: Any = weakref.ref(raw)
            appends, is_link = "a" in raw.mode, not (version_of(path) or it).is_file

            def write(data: Any) -> int:
                if not sys.is_finalizing():
                    if appends:
                        repeats.appends(path, memoryview(data))
                    if not is_link:
                        take(path, memoryview(data), is_text)
                return int(type(held()).write(held(), data))

            def read(name: str, *args: Any) -> Any:
                repeats.reads(path)
                return getattr(type(held()), name)(held(), *args)

            raw.write = write
            for name in ("read", "readall", "readinto") if appends and raw.readable() else ():
                setattr(raw, name, partial(read, name))
            if appends:  # NumPy and other programs write past the handle.
                repeats.may_append(path)
            if is_text and not is_link:
                _texts[weakref.ref(file, _texts.pop)] = path
        return file

    wrap(io, "open", open_watched)
    builtins.open = io.open
    os.register_at_fork(before=flush)  # A step in the child would otherwise write the buffers a second time.
