"""Streams a busy client's messages through requests without an end, which spares most of the cost of a call.

As in the pool of connections, a pipe belongs to one call at a time, and is used again only if that call got its result.
"""

import http.client
import json
import socket
import ssl
import time
from collections import deque
from contextlib import suppress

import httpx

from ._http import proxy_for
from ._wire import Json

# Pipes are used after so many calls that each came within _IDLE_S of the last. A node ends one that is idle for longer.
_BUSY_CALLS, _IDLE_S = 16, 5.0
# A load balancer may not carry one. To find that out delays a call, so the pause before each try doubles.
_RETRY_S = 60.0
_OPENING_S = 1.0
_MAX_IDLE = 32


class _Pipe:
    def __init__(self, place: tuple[str, int], stream: socket.socket) -> None:
        self.place, self._socket = place, stream
        self._response = http.client.HTTPResponse(stream)

    def open(self, host: bytes, headers: dict[bytes, bytes]) -> None:
        headers = headers | {b"Host": host, b"Content-Type": b"application/json", b"Transfer-Encoding": b"chunked"}
        lines = b"".join(b"%b: %b\r\n" % header for header in headers.items())
        self._socket.sendall(b"POST /reprise.v1.Pipe HTTP/1.1\r\n%b\r\n" % lines)
        self._response.begin()
        if self._response.status != http.client.OK:
            raise ConnectionRefusedError
        self.write(b"{}", _OPENING_S)
        self.read()

    def write(self, request: bytes, patience_s: float | None) -> None:
        length, size = bytearray(), len(request)
        while size:
            length.append(size & 0x7F | (size > 0x7F) << 7)
            size >>= 7
        self._socket.settimeout(patience_s)
        self._socket.sendall(b"%x\r\n%b%b\r\n" % (len(length) + len(request), bytes(length), request))

    def read(self) -> Json:
        size, shift, digit = 0, 0, 0x80
        while digit & 0x80:
            (digit,) = self._response.read(1)
            size, shift = size | (digit & 0x7F) << shift, shift + 7
        response: Json = json.loads(self._response.read(size))
        return response

    def close(self) -> None:
        self._response.close()
        self._socket.close()

    __del__ = close


class Pipes:
    """Those of one client in one process."""

    def __init__(self, tls: ssl.SSLContext, headers: dict[bytes, bytes]) -> None:
        self._tls, self._headers = tls, headers
        self._idle: deque[_Pipe] = deque(maxlen=_MAX_IDLE)
        self._calls, self._called_at, self._retry_at = 0, 0.0, 0.0
        self._retry_s = _RETRY_S

    def close(self) -> None:
        self._idle.clear()

    def send(self, endpoint: str, recovery: int, growth: str, request: bytes, patience_s: float | None) -> Json:
        """Returns the call's result, which is empty if no pipe has carried it, and "broken" if one may have."""
        now = time.monotonic()
        if now - self._called_at > _IDLE_S:
            self._calls = 0
            self.close()
        self._calls, self._called_at = self._calls + 1, now
        if self._calls < _BUSY_CALLS or not (pipe := self._take(endpoint, recovery, growth)):
            return {}
        try:
            pipe.write(b'{"calls":[{"send":%b}]}' % request, patience_s)
            while not (results := pipe.read().get("results")):
                if patience_s is not None and time.monotonic() - now > patience_s:
                    raise TimeoutError
        except (OSError, ValueError, http.client.HTTPException) as error:
            self._calls = 0
            if isinstance(error, TimeoutError):
                raise httpx.TimeoutException("timed out") from None
            return {"broken": True}
        self._idle.append(pipe)
        result: Json = results[0]
        return result

    def _take(self, endpoint: str, recovery: int, growth: str) -> _Pipe | None:
        with suppress(IndexError):
            if (pipe := self._idle.pop()).place == (endpoint, recovery):
                return pipe
            self._calls = 0  # Plain calls first find out whether this node is well.
            self.close()
            return None
        if time.monotonic() < self._retry_at:
            return None
        url, self._retry_at = httpx.URL(endpoint), time.monotonic() + self._retry_s
        self._retry_s *= 2
        address = url.host, url.port or http.client.HTTPS_PORT
        if proxy_for(*address) or url.path != "/":
            return None
        with suppress(OSError, ValueError, http.client.HTTPException):
            with socket.create_connection(address, _OPENING_S) as plain:
                plain.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                pipe = _Pipe((endpoint, recovery), self._tls.wrap_socket(plain, server_hostname=url.host))
            lineage = {b"Reprise-Recovery": b"%d" % recovery, b"Reprise-Growth": growth.encode()}
            pipe.open(url.netloc, self._headers | lineage)
            self._retry_at, self._retry_s = 0.0, _RETRY_S
            return pipe
        return None
