"""Builds the wheel and installs it outside the checkout, so that the tests see only what users get."""

import os
import subprocess
import sys
import tempfile
from pathlib import Path

import pytest
from cores import keep_to_cores


def pytest_configure(config: pytest.Config) -> None:
    if worker := os.environ.get("PYTEST_XDIST_WORKER"):
        keep_to_cores(int(worker.removeprefix("gw")), 3)
    scratch = tempfile.TemporaryDirectory(prefix="reprise-wheel-")
    config.add_cleanup(scratch.cleanup)
    dist, site = Path(scratch.name, "dist"), Path(scratch.name, "site")
    project = Path(__file__).parents[1]
    subprocess.run([sys.executable, "-m", "hatchling", "build", "-t", "wheel", "-d", dist], cwd=project, check=True)
    install = [
        sys.executable,
        "-m",
        "pip",
        "install",
        "--quiet",
        "--no-index",
        "--no-deps",
        "--root-user-action=ignore",
    ]
    subprocess.run([*install, "--target", site, *dist.glob("*.whl")], check=True)
    sys.path.insert(0, str(site))
    os.environ["PYTHONPATH"] = str(site)
    config.pluginmanager.import_plugin("cluster_fixtures")
    config.pluginmanager.import_plugin("known_bugs")
