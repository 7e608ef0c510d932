"""Keeps a Replies stream open in the background.

Nothing here takes a lock that is written in Python, which KeyboardInterrupt could leave held.
"""

import os
import socket
import threading
import time
from collections import deque
from collections.abc import Callable, Sequence
from contextlib import suppress
from queue import Empty, SimpleQueue

import httpx

from ._http import break_off
from ._transport import RETRYABLE, Attempts, Transport, read_frames
from ._wire import Json
from .errors import RepriseError, Unavailable

# A stream is silent until a job replies. After this long it is opened afresh, in case its node is gone.
_SILENCE_S = 60.0
_RECHECK_S = 0.05


class Bell:
    """Wakes a thread that waits for something, which then looks for itself."""

    def __init__(self) -> None:
        self._rings: SimpleQueue[None] = SimpleQueue()

    def ring(self) -> None:
        if self._rings.empty():
            self._rings.put(None)

    def wait(self, seconds: float) -> None:
        with suppress(Empty):
            self._rings.get(timeout=seconds)


class Listener:
    """Passes on the replies pushed to one session, each with its ``address``. It may miss some, and repeat some."""

    def __init__(
        self, transport: Transport, session: str, jobs: Sequence[int], take: Callable[[list[Json]], None]
    ) -> None:
        self._request: Json = {"session": session, "jobs": jobs}
        self._transport = transport
        self._take = take
        self._pid = os.getpid()
        self._opened = Bell()
        self._socket: socket.socket | None = None
        self._failure: Exception | None = None
        self._closed = False
        self._address: str | None = None
        self.session = session
        self.used_at = time.monotonic()
        threading.Thread(target=self._run, name="reprise-replies", daemon=True).start()

    def address(self) -> str:
        """Waits until the stream is open, and returns how the job's log names this session."""
        while not self._address:
            self.used_at = time.monotonic()
            if self._failure:
                raise self._failure
            self._opened.wait(_RECHECK_S)
        return self._address

    def reconnect(self) -> None:
        """Breaks the stream, so that it moves to the next node."""
        # In a forked child, the socket is still the parent's.
        if (stream := self._socket) and os.getpid() == self._pid:
            break_off(stream)

    def close(self) -> None:
        self._closed = True
        self.reconnect()

    @property
    def stopped(self) -> bool:
        return self._closed or self._transport.closed or self._failure is not None

    def _run(self) -> None:
        failure: Exception = RepriseError("the connection is closed")
        while not self.stopped:
            try:
                self._listen()
            except Exception as error:
                if not (isinstance(error, Unavailable) and self._address):
                    # Once listening has begun, the receiver meets the same failure when it reads the log.
                    failure = error
                    break
        self._failure = failure
        self._opened.ring()

    def _listen(self) -> None:
        attempts = Attempts(self._transport, 0)
        while not self.stopped:
            try:
                with self._transport.open_stream("Replies", self._request, attempts) as response:
                    self._read(response, attempts)
            except RETRYABLE as error:
                if not self.stopped:
                    attempts.failed(error)

    def _read(self, response: httpx.Response, attempts: Attempts) -> None:
        # The node has answered, so the short patience that applied until now can end.
        response.request.extensions["timeout"]["read"] = _SILENCE_S
        try:
            for message in read_frames(response):
                self._socket = response.extensions["socket"]
                self._address = message.get("address", self._address)
                self._opened.ring()
                if self._closed:
                    return
                if replies := message.get("replies"):
                    self._take([reply | {"address": self._address} for reply in replies])
        finally:
            if self._socket:
                attempts.progressed()
            self._socket = None


class Pushes:
    """The pushed replies that have yet to be taken. ``peek`` sees each at once, on the listener's thread."""

    # Pushes beyond this are dropped until the receiver takes some. It then finds them in the log.
    _MAX_UNTAKEN = 100_000

    def __init__(self, peek: Callable[[Json], None] | None) -> None:
        self._peek = peek
        self.untaken: deque[Json] = deque()
        self.bell = Bell()

    def add(self, replies: list[Json]) -> None:
        if self._peek:
            for reply in replies:
                self._peek(reply)
        if len(self.untaken) < self._MAX_UNTAKEN:
            self.untaken.extend(replies)
        self.bell.ring()
