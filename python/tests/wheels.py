"""Builds wheels, and serves them as a package index on loopback."""

import base64
import hashlib
import io
import re
import threading
import zipfile
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer


def wheel(name: str, version: str, *requires: str, files: dict[str, str | bytes] | None = None) -> tuple[str, bytes]:
    """Returns the name and content of one whose module has its VERSION."""
    module = name.replace("-", "_")
    info = f"{module}-{version}.dist-info"
    metadata = [f"Metadata-Version: 2.1\nName: {name}\nVersion: {version}\n"]
    metadata += [f"Requires-Dist: {each}\n" for each in requires]
    metadata += [f"Provides-Extra: {each}\n" for each in re.findall(r"extra == '(\w+)'", " ".join(requires))]
    members = {
        f"{module}/__init__.py": f"VERSION = {version!r}\n",
        f"{info}/METADATA": "".join(metadata),
        f"{info}/WHEEL": "Wheel-Version: 1.0\nRoot-Is-Purelib: true\nTag: py3-none-any\n",
    } | (files or {})
    members[f"{info}/RECORD"] = "".join(f"{each},,\n" for each in [*members, f"{info}/RECORD"])
    with zipfile.ZipFile(content := io.BytesIO(), "w", zipfile.ZIP_DEFLATED) as archive:
        for path, text in members.items():
            archive.writestr(path, text)
    return f"{module}-{version}-py3-none-any.whl", content.getvalue()


class Index:
    """Asks for a password if it has one, and answers every request with ``failure`` while that is set."""

    def __init__(self, password: str = "") -> None:
        self.files: dict[str, bytes] = {}
        self.asked: list[str] = []
        self.failure = 0
        self._login = password and "Basic " + base64.b64encode(f"runner:{password}".encode()).decode()
        index = self

        class Handler(BaseHTTPRequestHandler):
            def do_GET(self):
                status, body = index._answer(self.path, self.headers.get("Authorization", ""))
                self.send_response(status)
                self.send_header("Content-Type", "text/html")
                self.send_header("Content-Length", str(len(body)))
                self.end_headers()
                if self.command == "GET":
                    self.wfile.write(body)

            do_HEAD = do_GET

            def log_message(self, *_):
                pass

        class Server(ThreadingHTTPServer):
            request_queue_size = 256

            def handle_error(self, *_):
                """A client may leave once it has read a wheel's metadata."""

        self._server = Server(("127.0.0.1", 0), Handler)
        self.url = f"http://127.0.0.1:{self._server.server_port}/simple"
        threading.Thread(target=self._server.serve_forever, daemon=True).start()

    def add(self, name: str, version: str, *requires: str, **options) -> None:
        self.files.update([wheel(name, version, *requires, **options)])

    def _answer(self, path: str, login: str) -> tuple[int, bytes]:
        self.asked.append(path)
        name = path.strip("/").split("/")[-1]
        if self.failure or (self._login and login != self._login):
            return self.failure or 401, b""
        if name in self.files:
            return 200, self.files[name]
        links = [
            f'<a href="/files/{each}#sha256={hashlib.sha256(content).hexdigest()}">{each}</a>'
            for each, content in self.files.copy().items()
            if each.startswith(name.replace("-", "_") + "-")
        ]
        return 200 if links else 404, "".join(links).encode()

    def __enter__(self):
        return self

    def __exit__(self, *_):
        self._server.shutdown()
        self._server.server_close()
