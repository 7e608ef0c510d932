"""Tells the host which data files the script's processes read, of those that were there before. See reads.go."""

import atexit
import glob
import os
import re
import stat
import sys
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from functools import cache
from itertools import islice
from pathlib import Path
from types import ModuleType
from typing import Any
from urllib.parse import unquote, urlsplit

from . import contents, host
from .inputs import command_of, folder_of
from .names import decoded, is_within
from .readers import OwnReads
from .versions import looking, unwatched

_SINCE: dict[str, int] = host.SETTING.get("reads") or {}
_LIBRARIES_FOLDER = re.compile(r"\..*|__pycache__|.*\.(egg|dist)-info")
_PYTHON = [Path(each) for each in (sys.prefix, sys.base_prefix, os.getenv("REPRISE_PACKAGES")) if each]
_SYSTEMS = re.compile(
    r"(/private)?/(proc|sys|dev|etc|usr|s?bin|lib(32|64)?|run(?!/media)|var/(lib|cache|run)|nix|snap|opt/homebrew|System"
    r"|(Users/[^/]+/)?Library(?!/CloudStorage))/|.*\.(pyc?|so(\.\d+)*|dylib)$"
)
_SETTINGS = [path for name in ("XDG_CACHE_HOME", "XDG_CONFIG_HOME", "MPLCONFIGDIR") if (path := os.getenv(name))]
_MAX_GIVEN = 100
_LISTS, _STARTS = ("os.listdir", "os.scandir"), ("subprocess.Popen", "os.system")
_MOVES = ("os.rename", "os.link")
_EVENTS = {"open", "sqlite3.connect", "os.chmod", "os.chown", "os.utime", "os.remove", *_MOVES, *_LISTS, *_STARTS}

_told: set[str] = set()
_extended: dict[str, str] = {}
"""Has the first path of each earlier file that has new times, as the script has added to, moved or touched it."""
_is_wanted = True
_own = OwnReads()


def _names(path: str) -> list[str]:
    """Returns a file's names from the script's folders, or else its whole path, if it is the researcher's."""
    names, real = [*_names_within(path)], os.path.realpath(path)
    if not names and not any(is_within(real, os.path.realpath(home)) for home in contents.homes if home != "/"):
        names = [real] * (is_data(path) and is_data(real))
    return [each.encode(errors="replace").decode() for each in names]


def is_data(path: str) -> bool:
    """Is false for what the system, Python, a package or a library's settings have outside the script's folders."""
    if _SYSTEMS.match(path) or not host.is_own(path) or not contents.homes:
        return False
    tops = (each for name, each in sys.modules.copy().items() if "." not in name)
    packages = (vars(each).get("__file__") or "" for each in tops if isinstance(each, ModuleType))
    theirs = [
        *map(str, _PYTHON),
        *_SETTINGS,
        *(_whole(each[:-12]) for each in packages if each.endswith("/__init__.py")),
    ]
    parts = Path(path).relative_to(os.path.commonpath([path, contents.homes[0]])).parts
    return not any(map(_LIBRARIES_FOLDER.fullmatch, parts)) and not any(is_within(path, each) for each in theirs)


def _names_within(path: str) -> Iterator[str]:
    """Leaves out Python's own files, and the hidden folders in which libraries keep their settings and caches."""
    for whole in Path(path), Path(path).resolve():
        for home in map(Path, contents.homes):
            is_pythons = any(whole.is_relative_to(each) and not home.is_relative_to(each) for each in _PYTHON)
            if whole.is_relative_to(home) and home.name and not is_pythons:
                name = whole.relative_to(home)
                if not any(map(_LIBRARIES_FOLDER.fullmatch, name.parent.parts)):
                    yield str(name)


def _was_there(path: str) -> bool:
    it = Path(path).stat()
    is_earlier = it.st_ctime_ns < _SINCE["start"] and it.st_mtime_ns < _SINCE.get("job", it.st_mtime_ns + 1)
    return stat.S_ISREG(it.st_mode) and (is_earlier or path in _extended)


def _whole(name: Any) -> str:
    return os.path.abspath(os.fsdecode(name))  # noqa: PTH100


def _opens(path: str, flags: int) -> None:
    global _is_wanted
    if flags & (os.O_TRUNC | os.O_EXCL):
        _extended.pop(path, None)
    elif path in _told or not host.is_own(path) or not _was_there(path):
        return
    elif flags & os.O_WRONLY:
        _extended.setdefault(path, path)
    else:
        _told.add(path)
        if names := _names(_extended.get(path, path)):
            _is_wanted = host.tell("reads", body=names)["answer"]


def _gives(words: list[str], folder: str) -> None:
    """Has the host watch the files that a program is given."""
    for word in filter(str.isprintable, words):
        for name in islice(glob.iglob(word, root_dir=folder or None), _MAX_GIVEN):  # noqa: PTH207
            with suppress(OSError):
                path = _whole(Path(folder, name))
                if path not in _told and _was_there(path) and (names := _names(_extended.get(path, path))):
                    is_installed = names[0].startswith("/") and os.access(path, os.X_OK)
                    if not is_installed and not path.endswith(".py") and path.isprintable():
                        host.tell("reads", name=path, body=names)


@cache
def _tell_of_programs() -> None:
    host.tell("program")


def _watch(folder: str) -> None:
    if not _own.has(folder) and not _SYSTEMS.match(folder + "/") and host.is_own(folder + "/"):
        _own.watch(folder)


def hear(but: str = "") -> None:
    """Tells what compiled code has read in this process."""
    with unwatched():
        for path in _own.take():
            with suppress(OSError, ValueError, RuntimeError):
                is_unmoved = path not in _extended and not path.endswith(".py")
                if _is_wanted and is_unmoved and not (but and os.path.realpath(path) == but):
                    _opens(path, os.O_RDONLY)


@contextmanager
def unheard(path: str) -> Iterator[None]:
    """Goes around Reprise's own reading of a file, which Linux cannot tell from the script's. The path has no link."""
    hear()
    try:
        yield
    finally:
        hear(but=path)


def _carries(source: str, target: str) -> None:
    if _was_there(source):
        _extended[target] = _extended.get(source, source)
    else:
        _extended.pop(target, None)


def _audit(event: str, args: tuple[Any, ...]) -> None:
    if event not in _EVENTS or not _is_wanted or looking.is_on or isinstance(args[0], int):
        return
    with suppress(OSError, ValueError, TypeError, RuntimeError), unwatched():
        hear()
        if event == "open":
            _opens(_whole(args[0]), args[2])
        elif event in _STARTS:
            _tell_of_programs()
            _gives(command_of(event, args), folder_of(event, args))
        elif event in _LISTS:
            if sys._getframe(1).f_globals.get("__name__") != "importlib._bootstrap_external":
                _watch(_whole(args[0] or os.curdir))
        elif event == "sqlite3.connect":
            name = os.fsdecode(args[0])
            _opens(_whole(unquote(urlsplit(name).path) if name.startswith("file:") else name), os.O_RDWR)
        elif event != "os.remove":
            _carries(_whole(args[0]), _whole(args[event in _MOVES]))


def install() -> None:
    if _SINCE:
        for folder in host.tell("reads", body=[]).get("answer") or ():
            _watch(decoded(folder))
        sys.addaudithook(_audit)
        host.before_asking.append(hear)
        atexit.register(hear)
