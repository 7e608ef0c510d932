"""Reads evidence files offline. Programs run only in the ``reprise`` command, so this module calls it."""

import os
import shutil
import subprocess
import sys
import tempfile
from collections.abc import Mapping
from pathlib import Path

from ._replays import rerun_of
from ._shapes import fill
from ._text import read_program
from ._wire import encode_json, parse_json
from .errors import RepriseError
from .past import RecordedCommand, Rerun


class Evidence:
    """A file from :meth:`Job.export`. Each use checks its signature and replays its job, and contacts no cluster.

    The key to trust is ``key``, or else the ``cluster_key`` of a client.json, found as by :func:`connect`.
    """

    def __init__(
        self, path: str | os.PathLike[str], *, key: str | None = None, config: str | os.PathLike[str] | None = None
    ) -> None:
        self.path = Path(path).absolute()
        self._trust = [f"--{flag}={value}" for flag, value in (("key", key), ("config", config)) if value is not None]

    def verify(self) -> None:
        """Raises RepriseError if any byte was changed, or the replay differs."""
        self._run("verify")

    def commands(self) -> list[RecordedCommand]:
        """Is :meth:`Job.commands`."""
        return [fill(RecordedCommand, parse_json(line)) for line in self._run("commands", "--api-json")]

    def rerun(
        self,
        path: str | os.PathLike[str] | None = None,
        args: Mapping[str, object] | None = None,
        *,
        source: str | None = None,
    ) -> Rerun:
        """Is :meth:`Job.rerun`. A Python script runs with this interpreter, in a sandbox."""
        flags = ["--api-json", f"--python={sys.executable}"] + ([] if args is None else ["--args=@-"])
        with tempfile.TemporaryDirectory() as folder:
            if path is not None or source is not None:
                filename, source = read_program(path, source)
                if path is None:
                    (path := Path(folder, filename)).write_text(source, encoding="utf-8")
                flags.append(f"--program={Path(path).absolute()}")
            *printed, rerun = self._run("rerun", *flags, given=encode_json(dict(args or {})))
        return rerun_of(parse_json(rerun) | {"output": b"".join(printed).decode(errors="replace")})

    def _run(self, verb: str, *flags: str, given: str = "") -> list[bytes]:
        if not (binary := shutil.which("reprise")):
            raise RepriseError("reading an evidence file needs the reprise command on the PATH")
        command = [binary, verb, str(self.path), "--json", *self._trust, *flags]
        done = subprocess.run(command, input=given.encode(), capture_output=True, check=False)
        lines = done.stdout.splitlines(keepends=True)
        if done.returncode != 0 and not (lines and lines[-1].startswith(b'{"rerunOf"')):
            raise RepriseError(done.stderr.decode(errors="replace").strip().removeprefix("reprise: "))
        return lines
