"""Marks what each strand prints, so that threads' lines stay whole and are known again. See process/output.go."""

import io
import os
import select
import struct
import sys
from collections.abc import Iterator
from contextlib import contextmanager
from typing import Any

from . import host
from .strands import MAIN, entered, here

_HEADER = struct.Struct(">9sHH")
_MARK = b"\x00\xffreprise"


class _Marking(io.FileIO):
    def __init__(self, descriptor: int) -> None:
        super().__init__(descriptor, "w", closefd=False)
        self._pipe = os.fstat(descriptor)

    def write(self, data: Any, /) -> int:
        text, strand = bytes(data), here.strand
        # The script may have sent the descriptor to a file of its own.
        marked = strand and strand.name != MAIN and os.path.samestat(self._pipe, os.fstat(self.fileno()))
        name = strand.name.encode() if strand and marked else b""
        most = select.PIPE_BUF - _HEADER.size - len(name)  # A pipe mixes no other write into so short a one.
        for piece in (text[start : start + most] for start in range(0, len(text), most)):
            super().write(_HEADER.pack(_MARK, len(name), len(piece)) + name + piece if name else piece)
        return len(text)


@contextmanager
def printing_as(name: str, line: str = "") -> Iterator[None]:
    """Enters a strand of this same thread. The host is told, as lines may go on across that, and programs mark none."""
    outer = host.strand().name
    host.tell("turn", strand=outer, name=name)
    try:
        with entered(name, line):
            yield
    finally:
        host.tell("turn", strand=name, name=outer)


def install() -> None:
    for descriptor, name in (1, "stdout"), (2, "stderr"):
        stream = io.TextIOWrapper(_Marking(descriptor), "utf-8", "backslashreplace", write_through=True)
        setattr(sys, name, stream)
        setattr(sys, f"__{name}__", stream)
