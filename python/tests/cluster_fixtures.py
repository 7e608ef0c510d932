"""Fixtures. REPRISE_BINARY names a built reprise; without it, the tests build one."""

import dataclasses
import os
import secrets
import subprocess
from pathlib import Path

import pytest
from cluster import ROOT, Cluster, LossyProxy, Runner
from script_runs import Scripts

import reprise


@pytest.fixture(scope="session")
def binary(tmp_path_factory):
    if not (binary := os.environ.get("REPRISE_BINARY")):
        binary = tmp_path_factory.mktemp("bin") / "reprise"
        subprocess.run(["go", "build", "-o", binary, "./cmd/reprise"], cwd=ROOT, check=True)
    return Path(binary).resolve()


@pytest.fixture(scope="module")
def cluster(binary, tmp_path_factory):
    """Files are dealt to processes by chance, so none may inherit another's bookings, settings or failed devices."""
    # Every test then also checks a cluster folder with a space and non-ASCII letters in its name.
    cluster = Cluster(binary, tmp_path_factory.mktemp("cluster") / "größe 格子")
    yield cluster
    cluster.stop()


@pytest.fixture
def user():
    return "ada-" + secrets.token_hex(4)


@pytest.fixture
def client(cluster, user):
    """A new researcher, whose jobs are cancelled afterwards."""
    with reprise.connect(cluster.config, user=user) as client:
        yield client
        for status in list(client.jobs(live_only=True)):
            client.job(status.id).cancel()
            client.job(status.id).wait(60)


@pytest.fixture
def scripts(cluster, user, client, tmp_path):
    """Runs the scripts of the same researcher as `client`."""
    return Scripts(cluster, user, tmp_path)


@pytest.fixture
def elsewhere(tmp_path):
    """An empty folder beside that of `scripts`."""
    (folder := tmp_path / "a new folder").mkdir()
    return folder


@pytest.fixture
def admin(cluster):
    return cluster.operator.admin


@pytest.fixture
def noiseless(admin):
    for provider in ("alpha", "beta"):
        admin.tune(provider, gate_error=0, two_qubit_error=0, readout_error=0)
    yield
    for provider in ("alpha", "beta"):
        admin.tune(provider, gate_error=0.0001, two_qubit_error=0.001, readout_error=0.002)


@pytest.fixture
def proxy(cluster):
    proxy = LossyProxy(cluster.config.endpoints[0])
    yield proxy
    proxy.close()


@pytest.fixture
def proxied(cluster, proxy, user, client):
    """The same researcher as `client`, whose first endpoint is the proxy."""
    config = dataclasses.replace(cluster.config, endpoints=(proxy.endpoint, *cluster.config.endpoints[1:]))
    with reprise.connect(config, user=user) as proxied:
        proxied.devices()  # The TLS handshake is over, so the next bytes are an answer.
        yield proxied


@pytest.fixture(scope="module")
def grid(binary, tmp_path_factory):
    own = Cluster(binary, tmp_path_factory.mktemp("runners") / "grid", runners=1)
    yield own
    own.stop()


@pytest.fixture(scope="module")
def runner(grid):
    # The cluster's folder lies in one that scripts may read.
    with Runner(grid, "runner-1", "--cores=4", "--memory=16G", PYTHONPATH=str(grid.folder.parent)) as started:
        yield started


@pytest.fixture
def submit(grid, runner, tmp_path, monkeypatch):
    monkeypatch.setenv("REPRISE_BINARY", str(grid.binary))

    def submit(source, *args, client=grid.operator, **options):
        (tmp_path / "trial.py").write_text(source)
        return client.submit_script(tmp_path / "trial.py", args, **{"await_runner": True} | options)

    return submit
