"""The files in a runner's sandbox, beyond the system, Python and the linked inputs."""

import hashlib
import os
import stat
from collections.abc import Iterator
from contextlib import suppress
from functools import lru_cache
from pathlib import Path
from types import SimpleNamespace
from typing import IO, cast

from . import contents, host

# As temporary in internal/script/process.
SCRATCH = ("/tmp", "/dev/shm")


@lru_cache(1 << 16)
def _content(path: Path, *_version: int) -> str:
    with path.open("rb") as file:
        return hashlib.file_digest(file, "sha256").hexdigest()


def paths_within(top: Path, *, hidden: bool) -> Iterator[Path]:
    device = top.stat().st_dev
    for folder, folders, names in os.walk(top):
        folders[:] = [
            each
            for each in folders
            if each != "__pycache__" and (hidden or each[0] != ".") and Path(folder, each).lstat().st_dev == device
        ]
        yield from (Path(folder, each) for each in (*folders, *names))


def _within(top: Path, *, hidden: bool) -> Iterator[tuple[str, str]]:
    for path in paths_within(top, hidden=hidden):
        with suppress(OSError):
            if stat.S_ISREG((it := path.lstat()).st_mode):
                yield str(path.relative_to(top)), _content(path, it.st_ino, it.st_size, it.st_ctime_ns)


def files() -> str:
    """Hashes what compiled code can read. It leaves out hidden folders of /tmp, where libraries keep their caches."""
    found = [sorted(_within(Path(each), hidden=each not in SCRATCH)) for each in (contents.homes[0], *SCRATCH)]
    return host.digest(ascii(found)).hex()


def pass_folder() -> None:
    """Lets the host keep the working folder's files, however the script ends, and count its System V memory."""
    if host.SETTING["isolated"]:
        folder = os.open(".", os.O_RDONLY)
        host.tell("folder", cast(IO[bytes], SimpleNamespace(fileno=lambda: folder)))
        os.close(folder)
    if host.SETTING["isolated"] or host.SETTING.get("sandboxed"):
        for name in "shm", "msg", "sem":
            with suppress(FileNotFoundError), Path("/proc/sysvipc", name).open("rb") as table:
                host.tell("sysv", table)
