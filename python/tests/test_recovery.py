"""A client that lives through a recovery in which history goes back."""

import pickle
import shutil
from functools import partial
from operator import methodcaller

import pytest
from cluster import NODES, Cluster, eventually
from programs import BELL, ECHO

import reprise
from reprise import Job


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
        saved = session.submit([BELL])
        outcomes = saved.result(60)
        assert [outcome.ok for outcome in outcomes] == [True]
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
    # The lost batch may have run, so that session can be read, but gets no more device time.
    assert client.batch(saved.id).result(60) == outcomes
    with pytest.raises(reprise.JobEnded, match=r"terminated.*gets no more device time"):
        client.attach(session.id).run(BELL, timeout=60)
    assert client.session().run(BELL, timeout=60).ok
    job.finish()
    assert job.result(60) == 4


def test_a_handle_never_takes_another_job_for_its_own(grid, tmp_path):
    def doubles(client, n):
        return client.submit(
            source="def main(args):\n    emit('n', args['n'])\n    recv()\n    return 2 * args['n']", args={"n": n}
        )

    def unaware(handle):
        """A copy of a handle, whose client has heard of nothing since."""
        with pytest.MonkeyPatch.context() as elsewhere:
            elsewhere.setattr("reprise._pickling._known", {})
            return pickle.loads(handle)

    client, data = reprise.connect(grid.config), grid.folder / "data"
    with grid.killed("journal-2"):
        kept = doubles(client, 1)
        eventually(lambda: list(kept.records("telemetry")))
    with grid.killed(*NODES):
        shutil.copytree(data / "journal-1", tmp_path / "image")
    lost = [doubles(client, 2) for _ in range(12)][-1]
    pickles = {"kept": pickle.dumps(kept), "lost": pickle.dumps(lost), "connection": pickle.dumps(lost.connect())}
    reading = kept.records(follow=True)
    next(reading)

    grid._kill(NODES)
    for node in NODES[:3]:
        shutil.rmtree(data / node)
    shutil.copytree(tmp_path / "image", data / "journal-1")
    grid.start(*NODES, accept_loss=True)
    with pytest.raises(reprise.ApiError, match="has lost job"):
        unaware(pickles["lost"]).status()
    usurper = doubles(grid.operator, 3)
    assert usurper.id > lost.id

    calls = [
        *map(methodcaller, ["status", "cancel", "finish", "connect", "telemetry", "replay", "why", "inspect"]),
        methodcaller("result", 20),
        methodcaller("send", 0),
        methodcaller("share", "bob"),
        methodcaller("export", tmp_path / "evidence"),
        methodcaller("rerun", source="def main(args): pass"),
        methodcaller("continue_with", source="def main(args): pass"),
        lambda job: list(job.records()),
        lambda job: list(job.commands()),
        lambda job: unaware(pickles["connection"]).ask(0, timeout=20),
        lambda job: Job(job._transport, kept._line.status).diff(job),
    ]
    for call in calls:
        handle = unaware(pickles["lost"])
        for job in handle, handle, lost:
            with pytest.raises(reprise.ApiError) as told:
                call(job)
            assert told.value.code == "data_loss", call
    assert usurper.status().state == "running" and not list(usurper.records("delivery"))
    with pytest.raises(reprise.ApiError, match="recovered"):
        list(reading)

    assert [record.fields["ints"] for record in unaware(pickles["kept"]).records("telemetry")] == [[1]]
    unaware(pickles["kept"]).finish()
    assert kept.result(60) == 2


def test_a_restore_under_the_same_addresses_and_credentials_is_told_too(grid, tmp_path):
    settings = grid.folder / "reprise.toml"
    text = settings.read_text(encoding="utf-8-sig")
    client = reprise.connect(grid.config)
    kept = client.submit(source=ECHO)
    with grid.killed(*NODES):
        settings.write_text(
            'archive = "first"\nkeep_local = "1ms"\ncheckpoint_every = "500ms"\n' + text, encoding="utf-8"
        )

    def archived():
        kept.send(0)
        lanes = client._transport.call("GetCluster", {"withNodes": True})["lanes"]
        return all(int(lane.get("archivedEpoch", 0)) > present for lane in lanes)

    present = int(client._transport.call("GetCluster", {})["epoch"])
    eventually(archived)
    with grid.killed(*NODES):
        shutil.copytree(grid.folder / "first", tmp_path / "backup")

    for archive in "second", "third":  # Both go back to the same epoch.
        lost, connection = [client.submit(source=ECHO) for _ in range(4)][-1], kept.connect()
        with grid.killed(*NODES):
            shutil.rmtree(grid.folder / "data")
            settings.write_text(f'archive = "{archive}"\n' + text, encoding="utf-8")
            grid.cli("restore", "--from", tmp_path / "backup", "--dir", grid.folder)
        usurper = grid.operator.submit(source=ECHO)
        assert usurper.id != lost.id
        for call in lost.cancel, partial(connection.ask, 1, timeout=20):
            with pytest.raises(reprise.ApiError) as told:
                call()
            assert told.value.code == "data_loss"
        assert usurper.status().state == "running"
        assert kept.connect().ask(2, timeout=60) == 2
