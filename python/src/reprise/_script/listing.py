"""Lists each folder in the order of its names. A file system's own order differs between two copies of the folder."""

import glob
import os
import re
from collections.abc import Callable, Iterator
from typing import Any, Self

from .hooks import wrap

# As copiesName and the neighbours in internal/script/workspace. A resume's copy of the user's files is not among them.
_COPIES = re.compile(r"\.reprise-copies|\..*\.reprise-job-\d+-\d+")


def _is_shown(name: str | bytes) -> bool:
    return name[:1] not in (".", b".") or not _COPIES.fullmatch(os.fsdecode(name))


class _Entries(Iterator[Any]):
    """Stands for what ``os.scandir`` returns."""

    def __init__(self, scan: Callable[..., Any], *args: Any, **keywords: Any) -> None:
        with scan(*args, **keywords) as entries:
            self._entries = iter(
                sorted((each for each in entries if _is_shown(each.name)), key=lambda entry: entry.name)
            )

    def __next__(self) -> Any:
        return next(self._entries)

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def close(self) -> None:
        self._entries = iter([])


def install() -> None:
    wrap(os, "listdir", lambda listdir, *args, **keywords: sorted(filter(_is_shown, listdir(*args, **keywords))))
    scandir = os.scandir
    wrap(os, "scandir", _Entries)
    if getattr(globber := vars(glob).get("_StringGlobber", object), "scandir", None) is scandir:  # Python 3.13
        globber.scandir = staticmethod(os.scandir)
