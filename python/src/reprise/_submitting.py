"""Submits a Python script by way of the reprise command, which alone knows how to pack one."""

import dataclasses
import errno
import json
import os
import subprocess
import tempfile
import warnings
from collections.abc import Mapping, Sequence
from pathlib import Path
from typing import Any, Literal, TypedDict

from ._amending import Tags, texts_of
from ._script import host
from ._transport import Transport
from ._wire import Seconds, seconds_of
from .errors import RepriseError
from .job import Job


class CommonOptions(TypedDict, total=False):
    """Those of both a program and a script."""

    name: str
    project: str
    seed: int
    tags: Tags
    after: Job | int | Sequence[Job | int]
    after_any: bool
    on_fault: Literal["retry", "abort", "abort_owner"]
    group: str
    shared_with: Sequence[str]
    readable_by: Sequence[str]


def ids_of(jobs: Job | int | Sequence[Job | int]) -> list[int]:
    return [job.id if isinstance(job, Job) else job for job in ([jobs] if isinstance(jobs, Job | int) else jobs)]


class RunnerOptions(TypedDict, total=False):
    """The flags of ``reprise submit FILE.py``. ``memory`` is in MiB, or like ``"8G"``."""

    inputs: Sequence[str | os.PathLike[str]]
    requirements: str | os.PathLike[str] | Sequence[str | os.PathLike[str]]
    env: str
    cores: int
    threads: int
    memory: int | str
    time: Seconds
    retry_unknown: bool
    await_runner: bool


class ScriptOptions(CommonOptions, RunnerOptions, total=False):
    request_id: str


_REPEATED = {"inputs": "input", "requirements": "requirements", "shared_with": "share", "readable_by": "readable-by"}


def _listed(given: Any) -> Any:
    return [given] if isinstance(given, str | os.PathLike) else given


def _flags(options: Mapping[str, Any]) -> list[str]:
    if unknown := options.keys() - ScriptOptions.__optional_keys__:
        raise TypeError(f"submit_script() got an unexpected keyword argument {min(unknown)!r}")
    named = {name: value for name, value in options.items() if name not in ("tags", "after", *_REPEATED)}
    if "time" in options:
        named["time"] = f"{seconds_of(options['time']):f}s"
    return [
        *(f"--{flag}={each}" for name, flag in _REPEATED.items() for each in _listed(options.get(name, ()))),
        *(f"--after={job}" for job in ids_of(options.get("after", ()))),
        *(f"--tag={name}={text}" for name, text in texts_of(options.get("tags") or ()).items()),
        *(f"--{name.replace('_', '-')}={value}" for name, value in named.items()),
    ]


def submit_script(
    transport: Transport,
    path: str | os.PathLike[str],
    args: Sequence[object],
    options: Mapping[str, Any],
    verb: Sequence[str] = ("submit",),
    items: str = "",
) -> int:
    """Returns the job's id. The ``verb`` may have flags of its own."""
    if host.JOB:
        raise RepriseError("a script that is itself a job cannot submit another script")
    binary = os.environ.get("REPRISE_BINARY") or "reprise"
    user = [] if transport._user is None else [f"--as={transport._user}"]
    with tempfile.NamedTemporaryFile("w", suffix=".json", encoding="utf-8") as config:
        json.dump(dataclasses.asdict(transport._config) | {"endpoints": transport.endpoints}, config)
        config.flush()
        command = [
            binary,
            *verb,
            str(Path(path).absolute()),
            "--json",
            f"--config={config.name}",
            *user,
            *_flags(options),
        ]
        try:
            done = subprocess.run(
                [*command, "--", *map(str, args)], input=items, capture_output=True, encoding="utf-8", check=False
            )
        except OSError as error:
            if error.errno == errno.E2BIG:
                raise ValueError("the arguments are too long for a command line; put them in an input file") from error
            advice = "put it on the PATH, or name it in REPRISE_BINARY"
            raise RepriseError(f"submitting a script needs the reprise command ({error}); {advice}") from error
    if not (job := json.loads(done.stdout or "{}").get("job")):
        raise RepriseError(done.stderr.strip())
    for line in done.stderr.splitlines():
        if line.startswith("Warning: "):
            warnings.warn(line.removeprefix("Warning: "), stacklevel=3)
    return int(job)
