"""Notes which paths the script's own Python names for a change. internal/script/workspace has the other half.

Whether a file has changed is never decided here. In the user's folder a change may be somebody else's, and these
names only say whose content may go into the record, and which of two versions keeps its name.
"""

import base64
import builtins
import errno
import io
import os
import sys
import time
import weakref
from collections.abc import Callable
from contextlib import suppress
from dataclasses import dataclass, field
from functools import partial
from pathlib import Path
from typing import Any

from . import contents, host
from .hooks import wrap
from .inputs import EVENTS, changed_by, command_of, folder_of, note_outputs
from .versions import looking, unwatched

CHANGES, MENTIONS, MOVES, SETS_MODE, GIVES_MODE = "+", "?", "-", "%", "="
"""Python changes a path itself, gives it to a program, takes it away, or sets its mode. The last has that mode."""
_REMOVALS = ("os.rename", "os.remove", "os.rmdir", "shutil.rmtree")
_STARTS = ("subprocess.Popen", "os.system", "os.exec", "os.posix_spawn", "os.spawn")
_WRITES = ("open", "os.truncate", "sqlite3.connect")
_MAX_NAMES = 200_000
_COARSE_CLOCK = 5 if sys.platform == "linux" else time.CLOCK_REALTIME


def decoded(text: str | None) -> str:
    return os.fsdecode(base64.b64decode(text or ""))


def encoded(*paths: str) -> list[str]:
    return [base64.b64encode(os.fsencode(each)).decode() for each in paths]


def is_within(path: str, folder: str) -> bool:
    return (path + "/").startswith(folder.rstrip("/") + "/")


@dataclass
class Root:
    """A folder whose files outlast the script. If it is a private copy, the user's own is the ``original``."""

    path: str
    original: str
    id: str
    log: str
    """Has the names of all the job's processes and starts."""
    has_links: bool
    """Says that the copy has hard links to the user's large files."""
    names: set[str] = field(default_factory=set)
    read: int = 0

    def note(self, how: str, path: str) -> None:
        if (name := how + path[len(self.path) :].lstrip("/")) not in self.names and len(self.names) < _MAX_NAMES:
            self.names.add(name)
            with suppress(OSError), unwatched(), Path(self.log).open("ab", 0) as log:
                log.write(os.fsencode(name) + b"\0")

    def how_named(self, path: str) -> str:
        with suppress(OSError), unwatched(), Path(self.log).open("rb") as log:
            self.read = log.seek(self.read) + (text := log.read()).rfind(b"\0") + 1
            self.names.update(map(os.fsdecode, text.split(b"\0")[:-1]))
        name = path[len(self.path) :].lstrip("/")
        return next((how for how in (CHANGES, MENTIONS) if how + name in self.names), "")


SETTING = host.SETTING.get("workspace") or {}
"""It is empty if the script's files end with it."""
ROOTS = [
    Root(decoded(each["path"]), decoded(each["original"]), each["id"], decoded(each["names"]), each["linked"])
    for each in SETTING.get("roots", ())
]
_EXPOSED = [each for each in ROOTS if each.original and not SETTING["mounted"]]

_borrowed = {decoded(path) for each in SETTING.get("roots", ()) for path in each["borrowed"]}
"""Has other users' large files, which are mounted in a copy."""
BORROWED = frozenset(_borrowed)
"""Each gets another inode once it is copied, which is no change."""
appended: set[str] = set()
rewritten: set[str] = set()
"""Has the paths opened in any other way since the last look at the folders."""
absolute: set[str] = set()
"""Has those that were named in full, and so follow the script's folder sooner than the working one."""
before_programs: list[Callable[[], None]] = []
latest_time = 0
"""Is the last that a skipped step has given a file."""
_writers: set[Any] = set()


def root_of(path: str) -> Root | None:
    return next((each for each in reversed(ROOTS) if is_within(path, each.path)), None)


def stop(why: str) -> None:
    """Interrupts the job, and never returns."""
    host.tell("file", name="stop", ask=why.encode(errors="replace").decode(), body={})


def unshare(path: str, use: str) -> None:
    """Keeps a write from reaching a large file of the user's. The ``use`` is as Use in internal/script/workspace."""
    if (root := root_of(path := os.path.realpath(path))) and root.has_links:
        with suppress(OSError):
            if Path(path).stat().st_nlink > 1 and Path(path).is_file():
                host.tell("file", name="unshare", body={"paths": encoded(path), "use": use})


def own(path: str) -> None:
    """Comes before a path is moved or removed, or with "", before a program starts that might do so to any."""
    if some := {each for each in _borrowed.copy() if is_within(each, path)}:
        host.tell("file", name="own", body={"paths": encoded(path)})
        _borrowed.difference_update(some)


def await_clock() -> None:
    """The clock that dates files lags by up to a tick, and what is written next must not seem older."""
    while 0 <= latest_time - time.clock_gettime_ns(_COARSE_CLOCK) < 100_000_000:
        time.sleep(0.001)


def _note(event: str, args: tuple[Any, ...]) -> None:
    changed = changed_by(event, args)
    for n, given in enumerate(changed or command_of(event, args)):
        await_clock()
        if not changed or event in _WRITES:
            empties = event == "open" and args[2] & os.O_TRUNC
            unshare(given, "empties" if empties else "updates" if changed else "mentions")
        folder, name = os.path.split(given.rstrip("/"))
        path = os.path.realpath(given) if event == "open" else os.path.join(os.path.realpath(folder), name)  # noqa: PTH118
        if event == "os.mkdir" and os.path.lexists(path):
            continue
        if given.startswith("/") and any(is_within(given, home) for home in contents.homes):
            absolute.add(path)
        if changed:
            (appended if event == "open" and args[2] & os.O_APPEND else rewritten).add(path)
        if root := root_of(path):
            if event == "shutil.rmtree" and root.original and SETTING["mounted"]:
                host.tell("file", name="rmtree", body={"paths": encoded(path)})
            root.note(CHANGES if changed else MENTIONS, path)
            if event in _REMOVALS and n == 0:
                root.note(MOVES, path)


def _bar(event: str, args: tuple[Any, ...]) -> None:
    changed = changed_by(event, args)
    read = [os.fsdecode(args[0])] if event == "open" and isinstance(args[0], str | bytes | os.PathLike) else []
    folder = folder_of(event, args)
    given = [str(Path(folder, each)) for each in command_of(event, args)]
    _bar_paths(changed or read or given, None if changed else _look)
    if folder:  # A program may read whatever lies there.
        _bar_paths([folder], _contents)


def _probe(look: Callable[[str], object], probe: Callable[..., Any], /, *args: Any, **keywords: Any) -> Any:
    given = args[0] if args else keywords.get("path")
    if not looking.is_on and isinstance(given, str | bytes | os.PathLike | None) and keywords.get("dir_fd") is None:
        with suppress(OSError, ValueError), unwatched():
            path = os.path.realpath(os.fsdecode(given or os.curdir))
            if look is _list or not any(is_within(each.path, path) for each in _EXPOSED):  # It is on the way to a copy.
                _bar_paths([path], look)
    return probe(*args, **keywords)


def _list(folder: str) -> object:
    with suppress(OSError):
        return {each for each in os.listdir(folder) if _is_listed(each)}  # noqa: PTH208
    return None


def _contents(folder: str) -> object:
    with suppress(OSError):
        return {each: _look(f"{folder}/{each}") for each in os.listdir(folder) if _is_listed(each)}  # noqa: PTH208
    return None


def _is_listed(name: str) -> bool:
    return name != "__pycache__" and "reprise-job-" not in name


def _bar_paths(paths: list[str], look: Callable[[str], object] | None) -> None:
    """Without a mount, a whole path leads past the copy. Only a ``look`` that finds the same in both may take it."""
    for path in map(os.path.realpath, paths):
        for root in (each for each in _EXPOSED if is_within(path, each.original) and not root_of(path)):
            copy = os.path.realpath(root.path + path[len(root.original) :])
            if copy != path and "__pycache__" not in path and (not look or look(path) != look(copy)):
                advice = "use a relative path, or resume with --in-place"
                stop(
                    f"the script names {path} in full, and this machine cannot show that as the job found it; {advice}"
                )


def _look(path: str) -> object:
    with suppress(OSError):
        return (it := Path(path).stat()).st_mode, Path(path).is_dir() or (it.st_size, it.st_mtime_ns)
    return None


def _audit_moves(event: str, args: tuple[Any, ...]) -> None:
    if _borrowed and event in _STARTS:
        own("")
    elif _borrowed and event in (*_REMOVALS, "os.link"):
        count = 2 if event in ("os.rename", "os.link") else 1
        with suppress(OSError, ValueError, TypeError), unwatched():  # The call itself says what is wrong with it.
            for given, folder in zip(args[:count], (*args[count:], None), strict=False):
                own(os.path.normpath(_whole(given, None if folder == -1 else folder)))


def _audit(event: str, args: tuple[Any, ...]) -> None:
    if event == "os.chmod" and not looking.is_on and not isinstance(args[0], int):
        with suppress(OSError, ValueError, TypeError):
            if root := root_of(path := os.path.realpath(os.fsdecode(args[0]))):
                root.note(SETS_MODE, path)
                root.note(f"{GIVES_MODE}{args[1] & 0o777:o}/", path)
    if event == "os.fork" and not looking.is_on:  # The child may start programs.
        with suppress(OSError), unwatched():
            for call in before_programs:
                call()
    if event not in EVENTS or looking.is_on:
        return
    with suppress(OSError, ValueError), unwatched():  # The call itself says what is wrong with it.
        if _EXPOSED:
            _bar(event, args)
        _note(event, args)
        note_outputs(event, args)
        for call in before_programs if command_of(event, args) else ():
            call()


def _open(open_file: Callable[..., Any], /, *args: Any, **keywords: Any) -> Any:
    file = open_file(*args, **keywords)
    if not looking.is_on and file.writable() and file.seekable():  # To flush a pipe may wait for ever.
        _writers.add(weakref.ref(file, _writers.discard))
    return file


def flush() -> None:
    """What a step leaves in a buffer would pass for the work of later code."""
    streams: list[Any] = [sys.stdout, sys.stderr]
    for file in [*(each() for each in _writers.copy()), *streams]:
        with suppress(AttributeError, OSError, ValueError, RuntimeError):  # It is closed, or its own next write fails.
            file.flush()


def _whole(given: Any, folder: int | None = None) -> str:
    path = Path("" if folder is None else f"/proc/self/fd/{folder}", os.fsdecode(given))
    return str(path.parent.resolve() / path.name)


def _is_in_copy(path: str) -> bool:
    return bool((root := root_of(path)) and root.original and path != root.path and ".." not in Path(path).parts)


def _remove_mount(call: Callable[..., None], path: Any, **keywords: Any) -> None:
    """A repository or an environment in a copy is a mount, which only the host can remove."""
    try:
        return call(path, **keywords)
    except OSError as error:
        if error.errno != errno.EBUSY or not _is_in_copy(whole := _whole(path, keywords.get("dir_fd"))):
            raise
    if any(Path(whole).iterdir()):
        raise OSError(errno.ENOTEMPTY, os.strerror(errno.ENOTEMPTY), path)
    if failure := host.tell("file", name="rmdir", body={"paths": encoded(whole)}).get("answer"):
        raise OSError(failure, os.strerror(failure), path)


def _across_mount(name: str, call: Callable[..., Any], src: Any, dst: Any, **keywords: Any) -> None:
    """A mount parts the copy from the rest of its file system, but not for the host."""
    try:
        return call(src, dst, **keywords)  # type: ignore[no-any-return]
    except OSError as error:
        if error.errno not in (errno.EXDEV, errno.EBUSY) or keywords.get("src_dir_fd") or keywords.get("dst_dir_fd"):
            raise
        paths = [_whole(src), _whole(dst)]
        if error.errno == errno.EBUSY and not all(map(_is_in_copy, paths)):
            raise
    if failure := host.tell("file", name=name, body={"paths": encoded(*paths)}).get("answer"):
        raise OSError(failure, os.strerror(failure), src, None, dst)


def _change_group(call: Callable[..., None], path: Any, uid: int, gid: int, **keywords: Any) -> None:
    """Under bubblewrap only the user's first group exists, but the host has all."""
    try:
        return call(path, uid, gid, **keywords)
    except OSError as error:
        if error.errno != errno.EINVAL or uid not in (-1, os.getuid()) or keywords.get("dir_fd"):
            raise
    given = Path(f"/proc/self/fd/{path}" if isinstance(path, int) else os.fsdecode(path))
    follows = keywords.get("follow_symlinks", call.__name__ != "lchown")
    whole = str(given.resolve()) if follows else _whole(given)
    if failure := host.tell("file", name="chown", body={"paths": encoded(whole), "group": gid}).get("answer"):
        raise OSError(failure, os.strerror(failure), path)


def install() -> None:
    if _borrowed:
        sys.addaudithook(_audit_moves)
    sys.addaudithook(_audit)
    for name in ("stat", "lstat", "access", "listdir", "scandir") if _EXPOSED else ():
        wrap(os, name, partial(_probe, _list if name.endswith("dir") else _look))
    wrap(io, "open", _open)
    builtins.open = io.open
    os.register_at_fork(before=flush)  # A step in the child would otherwise write the buffers a second time.
    if SETTING.get("mounted"):
        for name in "rename", "replace", "link":
            wrap(os, name, partial(_across_mount, name))
        for name in "chown", "lchown", "fchown":
            wrap(os, name, _change_group)
        wrap(os, "rmdir", _remove_mount)
