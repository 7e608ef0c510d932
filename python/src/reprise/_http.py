"""Carries httpx's requests over the standard library's connections.

httpx's own pool has locks that are written in Python, which KeyboardInterrupt can leave held. This one needs none:
a connection belongs to one request at a time, and is used again only if that request was read to its end.
"""

import base64
import os
import socket
import ssl
import time
import urllib.request
import weakref
from collections import defaultdict, deque
from collections.abc import Callable, Iterator
from contextlib import suppress
from http.client import HTTPException, HTTPResponse, HTTPSConnection
from http.cookiejar import CookieJar
from typing import Any, TypeVar

import httpx

from .errors import ConfigError

T = TypeVar("T")

_MAX_IDLE, _IDLE_S = 32, 5.0
_READ_BYTES = 1 << 16


def client(tls: ssl.SSLContext, headers: dict[bytes, bytes]) -> httpx.Client:
    """Its responses have the extension ``socket``, whose timeout applies to reading their bodies."""
    return httpx.Client(transport=_Pool(tls), headers=headers, cookies=_NoCookies())


def break_off(stream: socket.socket) -> None:
    """Ends a connection that another thread may be reading."""
    with suppress(OSError):
        # SSLSocket's own shutdown would discard the TLS state under that thread.
        socket.socket.shutdown(stream, socket.SHUT_RDWR)


class _NoCookies(CookieJar):
    """A jar takes a lock for every response."""

    def extract_cookies(self, *_: Any, **__: Any) -> None:
        pass


class _Pool(httpx.BaseTransport):
    def __init__(self, tls: ssl.SSLContext) -> None:
        self._tls, self._pid = tls, os.getpid()
        self._idle: defaultdict[bytes, deque[tuple[HTTPSConnection, float]]] = defaultdict(deque)
        self._sockets: weakref.WeakValueDictionary[int, socket.socket] = weakref.WeakValueDictionary()

    def handle_request(self, request: httpx.Request) -> httpx.Response:
        idle, timeout = self._idle[request.url.netloc], request.extensions["timeout"]
        connection = _take(idle) or _connection(request.url, self._tls, timeout["connect"])
        try:
            if connection.sock is None:
                _on_the_wire(connection.connect)
            stream = self._sockets[id(connection.sock)] = connection.sock
            stream.settimeout(timeout["write"])
            _on_the_wire(lambda: _send(connection, request))
            stream.settimeout(timeout["read"])
            response = _on_the_wire(connection.getresponse)
        except BaseException:
            connection.close()
            raise
        headers = [(name.encode("latin-1"), value.encode("latin-1")) for name, value in response.getheaders()]
        body = _Body(connection, response, idle)
        return httpx.Response(response.status, headers=headers, stream=body, extensions={"socket": stream})

    def close(self) -> None:
        for reference in self._sockets.valuerefs():
            if (stream := reference()) and os.getpid() == self._pid:
                break_off(stream)
        for idle in list(self._idle.values()):
            while connection := _take(idle):
                connection.close()


class _Body(httpx.SyncByteStream):
    def __init__(
        self, connection: HTTPSConnection, response: HTTPResponse, idle: deque[tuple[HTTPSConnection, float]]
    ) -> None:
        self._connection, self._response, self._idle = connection, response, idle
        self._whole, self._pid = False, os.getpid()

    def __iter__(self) -> Iterator[bytes]:
        while chunk := _on_the_wire(lambda: self._response.read1(_READ_BYTES)):
            yield chunk
        # Headers that break off look like those of a body that lasts until the connection ends.
        if self._response.length or (self._response.length is None and not self._response.chunked):
            raise httpx.ReadError("the answer broke off")
        self._whole = True

    def close(self) -> None:
        whole, self._whole = self._whole, False
        self._response.close()
        if whole and self._connection.sock and len(self._idle) < _MAX_IDLE and os.getpid() == self._pid:
            self._idle.append((self._connection, time.monotonic()))
        else:
            self._connection.close()


def _take(idle: deque[tuple[HTTPSConnection, float]]) -> HTTPSConnection | None:
    """Returns a connection that is still open, and on which nothing has come unasked."""
    while True:
        try:
            connection, since = idle.pop()
        except IndexError:
            return None
        try:
            if time.monotonic() - since < _IDLE_S:
                connection.sock.setblocking(False)
                connection.sock.recv(1)
        except ssl.SSLWantReadError:
            return connection
        except OSError:
            pass
        connection.close()


def _connection(url: httpx.URL, tls: ssl.SSLContext, timeout: float) -> HTTPSConnection:
    host, port, proxies = url.raw_host.decode(), url.port or 443, urllib.request.getproxies()
    if not (named := proxies.get("https") or proxies.get("all")) or urllib.request.proxy_bypass(f"{host}:{port}"):
        return HTTPSConnection(host, port, timeout=timeout, context=tls)
    proxy = httpx.URL(named if "://" in named else f"http://{named}")
    if proxy.scheme != "http":
        raise ConfigError(f"a proxy must be http://, not {proxy.scheme}://; change HTTPS_PROXY, or set NO_PROXY={host}")
    connection = HTTPSConnection(proxy.raw_host.decode(), proxy.port or 80, timeout=timeout, context=tls)
    login = base64.b64encode(f"{proxy.username}:{proxy.password}".encode()).decode()
    connection.set_tunnel(host, port, {"Proxy-Authorization": f"Basic {login}"} if proxy.userinfo else {})
    return connection


def _send(connection: HTTPSConnection, request: httpx.Request) -> None:
    connection.putrequest(request.method, request.url.raw_path.decode(), skip_host=True, skip_accept_encoding=True)
    for name, value in request.headers.raw:
        connection.putheader(name, value)
    # A node may refuse a request before it has read all of it, and its answer then says why.
    with suppress(ConnectionError, ssl.SSLError):
        connection.endheaders(request.read())


def _on_the_wire(step: Callable[[], T]) -> T:
    try:
        return step()
    except TimeoutError as error:
        raise httpx.TimeoutException("timed out") from error
    except (OSError, HTTPException) as error:
        raise httpx.NetworkError(str(error)) from error
