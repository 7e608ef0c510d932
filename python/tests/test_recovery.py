"""A client that lives through a recovery in which history goes back."""

import shutil

import pytest
from cluster import NODES, Cluster
from programs import BELL, ECHO

import reprise


@pytest.fixture
def grid(cluster, tmp_path):
    grid = Cluster(cluster.binary, tmp_path / "grid")
    yield grid
    grid.stop()


def test_a_client_is_told_that_history_went_back(grid, tmp_path):
    client = reprise.connect(grid.config)
    job, session = client.submit(source=ECHO), client.session()
    connection, data = job.connect(), grid.folder / "data"
    assert connection.ask("kept", timeout=60) == "kept"
    with grid.killed("journal-2"):  # What is saved now is on journal-1, and so is all that came before.
        job.send("kept")
        session.hold(60)
    with grid.killed(*NODES):
        shutil.copytree(data / "journal-1", tmp_path / "image")
    for _ in range(3):
        job.send("lost")
        assert connection.ask("lost", timeout=60) == "lost"
    batch = session.submit([BELL])

    grid._kill(NODES)
    for node in NODES[:3]:
        shutil.rmtree(data / node)
    shutil.copytree(tmp_path / "image", data / "journal-1")
    grid.start(*NODES, accept_loss=True)

    with pytest.raises(reprise.ApiError, match="recovered"):
        job.send("refused")
    job.send("new")
    for call in lambda: connection.ask("refused", timeout=20), lambda: batch.result(20):
        with pytest.raises(reprise.ApiError, match="recovered") as told:
            call()
        assert told.value.code == "data_loss"
    assert job.connect().ask("new", timeout=60) == "new"
    assert client.attach(session.id).run(BELL, timeout=60).ok
    job.finish()
    assert job.result(60) == 4
