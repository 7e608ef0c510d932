"""Keeps a Replies stream open in the background."""

import socket
import threading
from contextlib import suppress

import httpx

from ._transport import RETRYABLE, Attempts, Transport, read_frames
from ._wire import Json
from .errors import RepriseError, Unavailable

# A stream is silent until a job replies. After this long it is opened afresh, in case its node is gone.
_SILENCE_S = 60.0
# Pushes beyond this are dropped until the receiver takes some. It then finds them in the log.
_MAX_UNTAKEN = 100_000


class Listener:
    """Collects the replies pushed to one session. It may miss some, and repeat some."""

    def __init__(self, transport: Transport, session: str) -> None:
        self._transport = transport
        self._request = {"session": session}
        self._changed = threading.Condition()
        self._pushed: list[Json] = []
        self._socket: socket.socket | None = None
        self._failure: Exception | None = None
        self._closed = False
        self.address: str | None = None
        """How the job's log names this session."""
        threading.Thread(target=self._run, name="reprise-replies", daemon=True).start()
        with self._changed:
            self._changed.wait_for(lambda: self.address or self._failure)
        if self._failure:
            raise self._failure

    def take(self, wait_s: float) -> list[Json]:
        """Returns what has been pushed, waiting that long if there is nothing."""
        with self._changed:
            self._changed.wait_for(lambda: self._pushed, wait_s)
            pushed, self._pushed = self._pushed, []
        return pushed

    def reconnect(self) -> None:
        """Breaks the stream, so that it moves to the next node."""
        with self._changed, suppress(OSError):
            if self._socket:
                # SSLSocket's own shutdown would discard the TLS state under the reading thread.
                socket.socket.shutdown(self._socket, socket.SHUT_RDWR)

    def close(self) -> None:
        with self._changed:
            self._closed = True
        self.reconnect()

    @property
    def _stopped(self) -> bool:
        return self._closed or self._transport.closed

    def _run(self) -> None:
        while not self._stopped:
            try:
                self._listen()
            except Exception as error:
                if isinstance(error, Unavailable) and self.address:
                    continue
                # Once listening has begun, the receiver meets the same failure when it reads the log.
                with self._changed:
                    self._failure = error
                    self._changed.notify_all()
                return
        with self._changed:
            self._failure = RepriseError("the client is closed")
            self._changed.notify_all()

    def _listen(self) -> None:
        attempts = Attempts(self._transport, 0)
        while not self._stopped:
            try:
                with self._transport.open_stream("Replies", self._request, attempts) as response:
                    self._read(response, attempts)
            except RETRYABLE as error:
                if not self._stopped:
                    attempts.failed(error)

    def _read(self, response: httpx.Response, attempts: Attempts) -> None:
        # The node has answered, so the short patience that applied until now can end.
        response.request.extensions["timeout"]["read"] = _SILENCE_S
        try:
            for message in read_frames(response):
                with self._changed:
                    if self._closed:
                        return
                    self._socket = response.extensions["network_stream"].get_extra_info("socket")
                    self.address = message.get("address", self.address)
                    if len(self._pushed) < _MAX_UNTAKEN:
                        self._pushed += message.get("replies", ())
                    self._changed.notify_all()
        finally:
            with self._changed:
                if self._socket:
                    attempts.progressed()
                self._socket = None
