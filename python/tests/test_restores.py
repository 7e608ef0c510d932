"""Scripts that hold a booking when their cluster is restored from its archive."""

import shutil

import pytest
from cluster import NODES, Cluster, eventually
from programs import ECHO
from script_runs import Scripts, angles, finished, logged

import reprise

SCRIPT = """
from datetime import UTC, datetime
client.book("alpha/q1", 5, at=datetime.fromtimestamp(reprise.now() + 86400 + 60 * {n}, UTC)).hold()
queued = client.session("beta/q{n}")
def stop(): reprise.save("so far", 1), crash()
if not {is_busy}: stop()
batch = queued.submit([reprise.Command(RABI, dict(theta=n)) for n in range(3)])
queued.hold(), stop()
print([sum(each.counts.values()) for each in batch.result()])
"""


@pytest.fixture
def grid(binary, tmp_path):
    settings = 'keep_local = "1ms"\ncheckpoint_every = "500ms"\n'
    grid = Cluster(binary, tmp_path / "grid", archive="first", settings=settings)
    yield grid
    grid.stop()


def restore(grid):
    busy = grid.operator.submit(source=ECHO)
    present = int(grid.operator._transport.call("GetCluster", {})["epoch"])

    def archived():
        busy.send(0)
        lanes = grid.operator._transport.call("GetCluster", {"withNodes": True})["lanes"]
        return all(int(lane.get("archivedEpoch", 0)) > present + 100 for lane in lanes)

    eventually(archived)
    with grid.killed(*NODES):
        shutil.rmtree(grid.folder / "data")
        settings = grid.folder / "reprise.toml"
        settings.write_bytes(settings.read_bytes().replace(b"first", b"second"))
        grid.cli("restore", "--from", grid.folder / "first", "--dir", grid.folder, "--wait-for-copy")
        shutil.rmtree(grid.folder / "first")


def start(grid, folder, n, is_busy):
    """Returns a script that has been killed, before it has asked for a turn or while it has a command out."""
    folder.mkdir()
    scripts = Scripts(grid, "ada", folder)
    return scripts, scripts.run(SCRIPT.format(n=n, is_busy=is_busy)).job


def test_a_script_that_uses_the_queue_keeps_its_booking_until_it_may_repeat(grid, tmp_path):
    grid.operator.admin.tune("beta", shot_s=0.04)
    started = [start(grid, tmp_path / str(n), n, is_busy=n > 0) for n in range(2)]
    restore(grid)
    client, (_, idle), (_, busy) = reprise.connect(grid.config), *started
    client.admin.tune("beta", shot_s=0.000002)

    first = started[0][0].start("--resume", idle)
    eventually(lambda: client.job(idle).status().state == client.job(busy).status().state == "suspended")
    grid.cli("confirm", idle)
    eventually(lambda: any(each["event"] == "set back" for each in logged(client, idle, "session")))
    assert "alpha/q1" in grid.cli("reservations", "--job", idle) and not list(client.job(idle).commands())

    for job in idle, busy:
        grid.cli("confirm", job, "--allow-repeats")
    for ended in finished(first), started[1][0].resume(busy):
        assert (ended.state, ended.lines) == ("succeeded", ["[1024, 1024, 1024]"]), ended.stderr
        assert angles(client, ended.job) == [0, 1, 2]
