"""Keeps a Replies stream open in the background.

Nothing here takes a lock that is written in Python, which KeyboardInterrupt could leave held.
"""

import os
import socket
import threading
import time
from collections import deque
from contextlib import suppress
from queue import Empty, SimpleQueue

import httpx

from ._http import break_off
from ._transport import RETRYABLE, Attempts, Transport, read_frames
from ._wire import Json
from .errors import RepriseError, Unavailable

# A stream that misses its heartbeats for this long moves to the next node.
_HEARTBEAT_MS, _SILENCE_S = 200, 2.0
_RECHECK_S = 0.05
# Behind so many replies that nobody has taken, the rest stay in the cluster.
_MAX_UNTAKEN = 100_000
# A new stream is told of so many replies that it need not repeat.
_MAX_RECEIVED = 64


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


class Inbox:
    """The replies that have yet to be taken, each with its ``address``. None is missing, but some may be repeated."""

    def __init__(self) -> None:
        self.untaken: deque[Json] = deque()
        self.bell = Bell()


class Listener:
    """Fills an inbox from a cursor on, whichever nodes fail."""

    def __init__(self, transport: Transport, request: Json, cursor: str, inbox: Inbox) -> None:
        self._request = request | {"heartbeatMs": _HEARTBEAT_MS}
        self._transport, self._inbox = transport, inbox
        self._pid = os.getpid()
        self._opened = Bell()
        self._socket: socket.socket | None = None
        self._closed = False
        self._address: str | None = None
        self._received: dict[tuple[str, str, int], Json] = {}
        self.session: str = request["session"]
        self.cursor = cursor
        self.through_epoch = 0
        """Every reply up to and including this epoch has been put in the inbox."""
        self.failure: Exception | None = None
        self.used_at = time.monotonic()
        threading.Thread(target=self._run, name="reprise-replies", daemon=True).start()

    def address(self) -> str:
        """Waits until the stream is open, and returns how the job's log names this session."""
        while not self._address:
            self.used_at = time.monotonic()
            if self.stopped:
                raise self.failure or RepriseError("the connection is closed")
            self._opened.wait(_RECHECK_S)
        return self._address

    def close(self) -> None:
        self._closed = True
        # In a forked child, the socket is still the parent's.
        if (stream := self._socket) and os.getpid() == self._pid:
            break_off(stream)

    @property
    def stopped(self) -> bool:
        """One that is closed while it opens still fetches the cursor that its first message needs."""
        return (self._closed and bool(self._address)) or self._transport.closed or self.failure is not None

    def _run(self) -> None:
        while not self.stopped:
            try:
                self._listen()
            except Exception as error:
                # Once listening has begun, a receiver learns of an outage by itself, when it asks for the job's state.
                if not (isinstance(error, Unavailable) and self._address):
                    self.failure = error
        self._opened.ring()

    def _listen(self) -> None:
        attempts = Attempts(self._transport, 0)
        while not self.stopped:
            try:
                request = self._request | {
                    "cursor": self.cursor,
                    "received": [*self._received.values()][-_MAX_RECEIVED:],
                }
                with self._transport.open_stream("Replies", request, attempts) as response:
                    self._read(response, attempts)
            except RETRYABLE as error:
                if not self.stopped:
                    attempts.failed(error)

    def _read(self, response: httpx.Response, attempts: Attempts) -> None:
        response.request.extensions["timeout"]["read"] = _SILENCE_S
        try:
            for count, message in enumerate(read_frames(response)):
                self._take(message)
                self._socket = response.extensions["socket"]
                if count:  # A stream that fails as soon as it has opened must not be retried without a pause.
                    attempts.progressed()
                while len(self._inbox.untaken) > _MAX_UNTAKEN and not self.stopped:
                    time.sleep(_RECHECK_S)
                if self._closed:
                    return
        finally:
            self._socket = None

    def _take(self, message: Json) -> None:
        for reply in (replies := message.get("replies", ())):
            reply["address"] = message["address"]
        self._inbox.untaken.extend(replies)
        for reply in replies[-1:]:
            last = {key: reply.get(key, 0) for key in ("address", "job", "part", "number")}
            self._received.pop(source := (last["address"], last["job"], last["part"]), None)
            self._received[source] = last
        self.cursor = message.get("cursor", self.cursor)
        self.through_epoch = max(self.through_epoch, int(message.get("throughEpoch", 0)))
        self._inbox.bell.ring()
        if not self._address:
            self._address = message["address"]
            self._opened.ring()
