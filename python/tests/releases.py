"""Earlier releases, from the repository's history."""

import os
import subprocess
from pathlib import Path

import pytest
from cluster import ROOT


def run(*command: object, **options) -> str:
    done = subprocess.run([str(word) for word in command], capture_output=True, text=True, timeout=600, **options)
    assert done.returncode == 0, done.stderr
    return done.stdout


def unpack(commit: str, folder: Path) -> Path:
    """Returns the folder of that name, within the given one, that has a release's source."""
    if subprocess.run(["git", "cat-file", "-e", commit], cwd=ROOT).returncode:
        pytest.skip(f"this needs commit {commit}, from a clone with the whole history")
    run("sh", "-ec", 'git archive --prefix "$0/" "$0" | tar -x -C "$1"', commit, folder, cwd=ROOT)
    return folder / commit


def build(source: Path) -> Path:
    building = os.environ | {"CGO_ENABLED": "0"}
    run("go", "build", "-trimpath", "-buildvcs=false", "-o", "reprise", "./cmd/reprise", cwd=source, env=building)
    return source / "reprise"
