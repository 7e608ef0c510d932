"""Tells the host which of the script's own modules Python loads, and which inputs the script itself changes."""

import os
import sys
from collections.abc import Callable
from importlib.machinery import ExtensionFileLoader, SourceFileLoader, SourcelessFileLoader
from pathlib import Path
from typing import Any

from . import contents, host
from .hooks import wrap

# Each has how many of the event's first arguments are paths.
_CHANGES = {"open": 1, "os.remove": 1, "os.truncate": 1, "os.rename": 2, "shutil.rmtree": 1, "sqlite3.connect": 1}


def _load(create: Callable[..., Any], loader: Any, spec: Any) -> Any:
    path = Path(os.path.abspath(loader.path))  # noqa: PTH100
    if contents.homes and path.is_relative_to(contents.homes[0]) and host.is_own(str(path)) and path.is_file():
        with path.open("rb") as file:
            host.tell("module", file, name=str(path.relative_to(contents.homes[0])))
    return create(loader, spec)


def _audit(event: str, args: tuple[Any, ...]) -> None:
    if event not in _CHANGES or (event == "open" and not args[2] & (os.O_WRONLY | os.O_RDWR)):
        return
    for given in args[: _CHANGES[event]]:
        if isinstance(given, str | bytes | os.PathLike) and os.path.exists(given):  # noqa: PTH110
            path = os.path.realpath(os.fsdecode(given))
            if path.isprintable():
                host.tell("changes", name=path)


def install() -> None:
    for loader in SourceFileLoader, SourcelessFileLoader, ExtensionFileLoader:
        wrap(loader, "create_module", _load)
    if host.SETTING.get("watches_inputs"):
        sys.addaudithook(_audit)
