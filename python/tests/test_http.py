"""The connections under the client."""

import os
import select
import socket
import socketserver
import ssl
import sys
import threading
from contextlib import suppress

import pytest

import reprise


@pytest.fixture(params=["http", "https"])
def tunnels(request, monkeypatch, cluster):
    """Names a proxy in the environment, and lists what it is asked."""
    asked, tls = [], ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    credentials = cluster.folder / "credentials"
    tls.load_cert_chain(credentials / "journal-1-api.crt", credentials / "journal-1-api.key")
    monkeypatch.setenv("SSL_CERT_FILE", str(credentials / "ca.crt"))

    class Tunnel(socketserver.StreamRequestHandler):
        def setup(self):
            if request.param == "https":
                self.request = tls.wrap_socket(self.request, server_side=True)
            super().setup()

        def handle(self):
            asked.append(b"".join(iter(self.rfile.readline, b"\r\n")).decode())
            port = int(asked[-1].split()[1].rpartition(":")[2])
            with suppress(OSError), socket.create_connection(("127.0.0.1", port)) as node:
                self.wfile.write(b"HTTP/1.1 200 OK\r\n\r\n")
                while data := (source := select.select([self.request, node], [], [])[0][0]).recv(1 << 16):
                    (node if source is self.request else self.request).sendall(data)

    with socketserver.ThreadingTCPServer(("127.0.0.1", 0), Tunnel) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        monkeypatch.setenv("https_proxy", f"{request.param}://ada:p%40ss@127.0.0.1:{server.server_address[1]}")
        monkeypatch.setenv("no_proxy", "")
        yield asked
        server.shutdown()


def test_the_environments_proxy_is_used_unless_the_host_is_exempt(cluster, tunnels, monkeypatch):
    with reprise.connect(cluster.config) as client:
        assert client.devices()
    assert "Basic YWRhOnBAc3M=" in tunnels[0]
    tunnels.clear()
    monkeypatch.setenv("no_proxy", "127.0.0.1")
    with reprise.connect(cluster.config) as client:
        assert client.devices() and not tunnels


def test_a_proxy_of_another_kind_is_refused_by_name(cluster, tunnels, monkeypatch):
    monkeypatch.setitem(sys.modules, "socksio", None)
    monkeypatch.setenv("https_proxy", "socks5:" + os.environ["https_proxy"].partition(":")[2])
    with reprise.connect(cluster.config) as client, pytest.raises(reprise.ConfigError, match="not socks5://"):
        client.devices()


@pytest.mark.parametrize("exempt", ["other, *", "https://127.0.0.1", "127.0.0.1/8", "127.0.0.1:{port}", "all://*.0.1"])
def test_a_host_is_exempt_however_httpx_lets_that_be_written(cluster, tunnels, monkeypatch, exempt):
    monkeypatch.setenv("no_proxy", exempt.format(port=cluster.config.endpoints[0].rpartition(":")[2]))
    with reprise.connect(cluster.config) as client:
        assert client.devices() and not tunnels


def test_a_proxy_that_fails_is_named_without_its_password(cluster, monkeypatch):
    with socket.socket() as refusing:
        refusing.bind(("127.0.0.1", 0))
        place = f"127.0.0.1:{refusing.getsockname()[1]}"
        monkeypatch.setenv("https_proxy", f"http://ada:secret@{place}")
        monkeypatch.setenv("no_proxy", "")
        with reprise.connect(cluster.config) as client, pytest.raises(reprise.Unavailable) as raised:
            client.devices()
    assert f"proxy http://{place}, which NO_PROXY=127.0.0.1" in str(raised.value)
