"""Asks the command that has started this script. It answers from the job's record, or else from the cluster."""

import hashlib
import json
import os
import secrets
import socket
import sys
import tempfile
from collections import deque
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from dataclasses import dataclass
from io import BufferedReader
from pathlib import Path
from types import FrameType, TracebackType
from typing import IO, Any, NoReturn

from .._fork import PerProcess
from .._wire import Json, encode_json
from ..errors import ApiError, NotFound, RepriseError
from .setting import SETTING as SETTING
from .strands import MAIN, Strand, here

JOB = int(SETTING["job"]["id"]) if SETTING else 0
FORMAT: int = SETTING.get("format", 0)
"""That of the job's record. A job keeps the seeds and strands of the format in which it began."""

_SOCKET = os.environ.get("REPRISE_SCRIPT_SOCKET", "")
START = _SOCKET
"""Is the same in all the processes of one start, and in no other."""
_LIBRARIES = (str(Path(__file__).parents[2]), str(Path(os.__file__).parent), "<")
# The record keeps this much of a request, to show how a later one differs.
_ASK_LENGTH = 2048


class _Connections(PerProcess):
    """Each serves one request at a time, and is dropped if a signal breaks off the wait."""

    def _enter_process(self) -> None:
        self._idle: deque[tuple[socket.socket, BufferedReader]] = deque()

    def exchange(self, request: Json, file: IO[bytes] | None) -> Json:
        text = encode_json(request, allow_nan=True).encode()
        try:
            stream, lines = self._idle.pop()
        except IndexError:
            stream = socket.socket(socket.AF_UNIX)
            stream.settimeout(None)
            stream.connect(_SOCKET)
            lines = stream.makefile("rb")
        try:
            size = len(text).to_bytes(4)
            if file is not None:
                size = size[socket.send_fds(stream, [size], [file.fileno()]) :]
            stream.sendall(size + text)
            line = lines.readline()
        except BaseException:
            lines.close()
            stream.close()
            raise
        if not line.endswith(b"\n"):  # The host is gone, so nothing that this process does would be recorded.
            os._exit(1)
        self._idle.append((stream, lines))
        response: Json = json.loads(line)
        return response


_connections = _Connections()
before_asking: list[Callable[[], None]] = []
at_place: list[Callable[[str, int], None]] = []
"""The debugger hears of each request's place."""
on_difference: list[Callable[[str], NoReturn]] = []
"""Only under the debugger does a script hear that the record has no answer."""


def tell(op: str, file: IO[bytes] | None = None, **fields: Any) -> Json:
    """Makes a request that takes no place in the record. Raises ApiError if it is refused."""
    response = _connections.exchange({"op": op, **fields}, file)
    if "differs" in response:
        on_difference[0](response["differs"])
    match response.get("answer"):
        case {"refused": {"code": code, "message": message}}:
            raise (NotFound if code == "not_found" else ApiError)(code, message)
    return response


@dataclass(frozen=True)
class Asked:
    """A request's ``tag`` names it within the job, as Place.Tag in internal/script/record does."""

    tag: int
    answer: Any
    replies: list[str]
    stored: str | None
    """The hash of the file that goes with it."""


def strand() -> Strand:
    if here.strand is None:
        ways = "threading, multiprocessing or concurrent.futures"
        raise RepriseError(f"under `reprise run`, only threads and processes that {ways} started can use the client")
    return here.strand


def ask(op: str, what: object = None, place: tuple[str, int] | None = None, **fields: Any) -> Asked:
    """Makes the strand's next request. It is the recorded one if ``what`` is the same; the ``fields`` may differ."""
    for call in before_asking:
        call()
    return ask_now(op, what, place, **fields)


def ask_now(op: str, what: object, place: tuple[str, int] | None, **fields: Any) -> Asked:
    """Is for those that ``ask`` calls first."""
    name, position = place or (strand().name, strand().next("request"))
    for call in at_place:
        call(name, position)
    text = "" if what is None else encode_json(what, allow_nan=True)
    identity: Json = {"ask": text[:_ASK_LENGTH], "hash": hashlib.sha256(text.encode()).hexdigest()}
    response = tell(op, strand=name, position=position, line=line(), **identity, **fields)
    if "shift" in response:
        strand().skip("request", response["shift"])
    tag = position + 1 if name == MAIN else int.from_bytes(digest(f"{name}#{position}")[:8]) >> 2 | 1 << 62
    return Asked(tag, response.get("answer"), response.get("replies", []), response.get("file", {}).get("sha256"))


@contextmanager
def fetched(asked: Asked) -> Iterator[IO[bytes]]:
    """Opens a copy of the file that goes with a request."""
    with tempfile.TemporaryFile(buffering=0) as file:
        tell("fetch", file, name=asked.stored)
        file.seek(0)
        yield BufferedReader(file)


def digest(text: str) -> bytes:
    return hashlib.sha256(text.encode()).digest()


def new_id(size: int) -> str:
    """Returns so many bytes that name nothing else, in hexadecimal. A script that resumes gets the same again."""
    if not SETTING:
        return secrets.token_hex(size)
    return digest(f"{JOB} {SETTING['job'].get('submittedAt')} {strand().name} {strand().next('id')}")[:size].hex()


def is_own(path: str) -> bool:
    """Says whether a file of code is the script's, and not a library's."""
    return not path.startswith(_LIBRARIES) and "-packages/" not in path


def is_cell(path: str) -> bool:
    """Says whether code is a notebook's, which is named as in ``explore.ipynb[3]``."""
    return path.endswith("]") and ".ipynb[" in path.lower()


def _main_scope() -> object:
    return getattr(sys.modules.get("__main__"), "__dict__", None)


def from_own_code(entry: TracebackType | None) -> TracebackType | None:
    """Leaves out of a traceback the frames that have started the script."""
    while entry and not is_own(entry.tb_frame.f_code.co_filename) and entry.tb_frame.f_globals is not _main_scope():
        entry = entry.tb_next
    return entry


def line() -> str:
    """Where the script's own code asks, or has started the library's thread that does."""
    frame: FrameType | None = sys._getframe()
    while frame:
        path = frame.f_code.co_filename
        if is_own(path):
            return f"{path.rpartition('/')[2]}:{frame.f_lineno}"
        frame = frame.f_back
    return here.strand.line if here.strand else ""


def check_fits(value: object, depth: int = 190) -> None:
    """Raises ValueError for plain JSON that a job would reject."""
    if isinstance(value, int) and not -(1 << 63) <= value < 1 << 63:
        raise ValueError(f"the whole number {value} does not fit in 64 bits; give it as a float or as text")
    if isinstance(value, dict | list):
        if not depth:
            raise ValueError("a value may be nested 190 deep")
        for each in value.values() if isinstance(value, dict) else value:
            check_fits(each, depth - 1)
