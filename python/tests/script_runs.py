"""Runs scripts under `reprise run`."""

import json
import os
import re
import shutil
import subprocess
import sys
import textwrap
from dataclasses import dataclass
from pathlib import Path

from cluster import PATIENCE_S, Cluster, eventually

# A script dies at each `crash(name)` once, but not in a sandbox, which shows it no notes.
PRELUDE = """\
import os, pathlib, reprise; client = reprise.connect(); notes = pathlib.Path(os.getenv("NOTES", ""))
RABI = "input float theta; qubit q; bit c; rx(theta) q; c = measure q;"
def crash(name="once"): not notes.name or (mark := notes / str(name)).exists() or [mark.touch(), os.killpg(0, 9)]
"""
PRELUDE_LINES = PRELUDE.count("\n")


@dataclass
class Run:
    job: int
    state: str
    report: dict
    lines: list[str]
    stderr: str


class Scripts:
    def __init__(self, cluster: Cluster, user: str, root: Path) -> None:
        self.folder, self.notes = root / "größe 1", root / "notes"
        self.folder.mkdir()
        self.notes.mkdir()
        self._command = [cluster.binary, "run", "--json", "--as", user, "--python", sys.executable]
        self._environment = cluster.environment | {"NOTES": str(self.notes), "XDG_CACHE_HOME": str(cluster.folder)}

    def write(self, source: str) -> str:
        (self.folder / "main.py").write_text(PRELUDE + textwrap.dedent(source).lstrip(), encoding="utf-8")
        return "main.py"

    def start(self, *arguments: object, folder: Path | None = None) -> subprocess.Popen[str]:
        pipes = {"stdout": subprocess.PIPE, "stderr": subprocess.PIPE, "encoding": "utf-8", "errors": "replace"}
        command = [*self._command, *map(str, arguments)]
        return subprocess.Popen(command, cwd=folder or self.folder, env=self._environment, **pipes)

    def run(self, source: str, *arguments: object) -> Run:
        return finished(self.start(self.write(source), *arguments))

    def resume(self, job: int, folder: Path | None = None, *, in_place: bool = False) -> Run:
        return finished(self.start("--resume", job, *["--in-place"] * in_place, folder=folder))

    def to_the_end(self, source: str, *arguments: object) -> list[Run]:
        runs = [self.run(source, *arguments)]
        while "signal 9" in runs[-1].report["error"]:
            runs.append(self.resume(runs[0].job))
        assert runs[-1].state == "succeeded", runs[-1].stderr
        return runs


def job_of(process: subprocess.Popen[str]) -> int:
    return int(re.match(r"Job (\d+)", process.stderr.readline())[1])


def finished(process: subprocess.Popen[str]) -> Run:
    try:
        stdout, stderr = process.communicate(timeout=PATIENCE_S)
    finally:
        process.kill()
    *lines, last = stdout.splitlines()
    report = json.loads(last)
    assert (process.returncode == 0) == (report.get("state") == "succeeded"), stderr
    return Run(report.get("job"), report.get("state"), report, lines, stderr)


def logged(client, job: int, name: str) -> list:
    return [each.fields["value"] for each in client.job(job).records("telemetry") if each.fields["name"] == name]


def printed(client, job: int) -> list[str]:
    """The lines of standard output that an ended job has logged."""
    records = (each.fields for each in client.job(job).records("telemetry", follow=True))
    lines = (each["value"] for each in records if each["name"] == "script.output")
    return [line["text"].rstrip("\n") for line in lines if line["stream"] == "stdout"]


def angles(client, job: int) -> list[float]:
    """The angle of each command for which a device gave an ended job a result."""
    printed(client, job)  # Its whole log is then verified.
    own = (each for each in client.job(job).commands() if not each.borrowed_job)
    return sorted(each.request["inputs"]["theta"] for each in own if not each.error)


def confirmed(job):
    """A script's status, with all that its log tells."""
    return eventually(lambda: not (status := job.status()).unconfirmed and status)


def without_mounts(environment: dict[str, str], folder: Path) -> dict[str, str]:
    """Has bubblewrap fail, as it is missing on macOS."""
    (tools := folder / "no mounts").mkdir(parents=True)
    (tools / "bwrap").symlink_to(shutil.which("false"))
    return environment | {"PATH": f"{tools}{os.pathsep}{environment['PATH']}"}
