"""Pools httpcore's connections for httpx.

Their own pool has locks that are written in Python, which KeyboardInterrupt can leave held. This one needs none:
a connection belongs to one request at a time, and is used again only if that request was read to its end.
"""

import os
import re
import socket
import ssl
import urllib.request
import weakref
from collections import defaultdict, deque
from collections.abc import Callable, Iterator
from contextlib import suppress
from fnmatch import fnmatchcase
from http.cookiejar import CookieJar
from importlib.util import find_spec
from typing import Any, TypeVar

import httpcore
import httpx

from .errors import ConfigError

T = TypeVar("T")
_Idle = deque[httpcore.ConnectionInterface]

_MAX_IDLE, _IDLE_S = 32, 5.0


def client(tls: ssl.SSLContext, headers: dict[bytes, bytes]) -> httpx.Client:
    """Its responses have the extension ``socket``."""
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
        self._idle: defaultdict[bytes, _Idle] = defaultdict(deque)
        self._sockets: weakref.WeakValueDictionary[int, socket.socket] = weakref.WeakValueDictionary()

    def handle_request(self, request: httpx.Request) -> httpx.Response:
        url, idle = request.url, self._idle[request.url.netloc]
        sent = httpcore.Request(
            request.method,
            httpcore.URL(scheme=url.raw_scheme, host=url.raw_host, port=url.port, target=url.raw_path),
            headers=request.headers.raw,
            content=request.stream,
            extensions=request.extensions,
        )
        connection = _take(idle) or self._connect(sent.url.origin)
        try:
            response = _on_the_wire(lambda: connection.handle_request(sent))
        except BaseException as error:
            connection.close()
            if isinstance(error, httpx.TransportError) and (proxy := proxy_for(url.host, sent.url.origin.port)):
                way = f"through the proxy {proxy.url.origin}, which NO_PROXY={url.host} would avoid"
                raise type(error)(f"{error}, {way}") from error
            raise
        stream = response.extensions["network_stream"].get_extra_info("socket")
        self._sockets[id(stream)] = stream
        body = _Body(connection, response, idle)
        return httpx.Response(response.status, headers=response.headers, stream=body, extensions={"socket": stream})

    def _connect(self, origin: httpcore.Origin) -> httpcore.ConnectionInterface:
        maker = httpcore.ConnectionPool(
            self._tls, proxy_for(origin.host.decode(), origin.port), keepalive_expiry=_IDLE_S
        )
        return maker.create_connection(origin)

    def close(self) -> None:
        for reference in self._sockets.valuerefs():
            if (stream := reference()) and os.getpid() == self._pid:
                break_off(stream)
        for idle in list(self._idle.values()):
            while connection := _take(idle):
                connection.close()


class _Body(httpx.SyncByteStream):
    def __init__(self, connection: httpcore.ConnectionInterface, response: httpcore.Response, idle: _Idle) -> None:
        self._connection, self._response, self._idle = connection, response, idle
        self._whole, self._pid = False, os.getpid()

    def __iter__(self) -> Iterator[bytes]:
        chunks = self._response.iter_stream()
        while (chunk := _on_the_wire(lambda: next(chunks, None))) is not None:
            yield chunk
        self._whole = True

    def close(self) -> None:
        whole, self._whole = self._whole, False
        self._response.close()
        if whole and self._connection.is_available() and len(self._idle) < _MAX_IDLE and os.getpid() == self._pid:
            self._idle.append(self._connection)
        else:
            self._connection.close()


def _take(idle: _Idle) -> httpcore.ConnectionInterface | None:
    """Returns a connection that is still open, and on which nothing has come unasked."""
    with suppress(IndexError):
        while (connection := idle.pop()).has_expired():
            connection.close()
        return connection
    return None


def proxy_for(host: str, port: int) -> httpcore.Proxy | None:
    proxies = urllib.request.getproxies()
    if not (named := proxies.get("https") or proxies.get("all")) or _is_exempt(host, port, proxies.get("no", "")):
        return None
    url = httpx.URL(named if "://" in named else f"http://{named}")
    if url.scheme not in ("http", "https") and not (url.scheme in ("socks5", "socks5h") and find_spec("socksio")):
        kinds = "http://, https:// or, with httpx[socks] installed, socks5://"
        raise ConfigError(f"a proxy must be {kinds}, not {url.scheme}://; change HTTPS_PROXY, or set NO_PROXY={host}")
    proxy = httpx.Proxy(url)
    return httpcore.Proxy(str(proxy.url), proxy.raw_auth)


def _is_exempt(host: str, port: int, no_proxy: str) -> bool:
    """httpx also takes an entry with a scheme, a mask or a wildcard, and a * among others."""
    entries = [re.sub(r"^(https|all)://|/\d*$|[][]", "", each.strip().lower()) for each in no_proxy.split(",")]
    is_listed = any(fnmatchcase(name, entry) for name in (host, f"{host}:{port}") for entry in entries)
    return is_listed or bool(urllib.request.proxy_bypass(f"{host}:{port}"))


def _on_the_wire(step: Callable[[], T]) -> T:
    try:
        return step()
    except httpcore.TimeoutException as error:
        raise httpx.TimeoutException("timed out") from error
    except (httpcore.NetworkError, httpcore.ProtocolError, httpcore.ProxyError) as error:
        raise httpx.NetworkError(str(error)) from error
