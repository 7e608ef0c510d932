"""A cluster that came from the first release keeps its rules until an operator switches them."""

import re
import shutil
import time

import pytest
from cluster import Cluster, events, eventually, granted
from programs import BELL

from reprise import Command


class Unswitched(Cluster):
    def cli(self, *arguments, **environment):
        printed = super().cli(*arguments, **environment)
        if arguments[0] == "down":  # It is founded again, on the ports that `up` chose.
            for each in self.folder.iterdir():
                if each.is_dir() and each.name not in ("credentials", "logs"):
                    shutil.rmtree(each)
            settings = self.folder / "reprise.toml"
            settings.write_text(re.sub(r"semantics = \d+", "semantics = 1", settings.read_text()))
        return printed


@pytest.fixture(scope="module")
def grid(cluster, tmp_path_factory):
    grid = Unswitched(cluster.binary, tmp_path_factory.mktemp("grid"))
    yield grid
    grid.stop()


@pytest.fixture
def client(grid):
    """The last test switches the rules, which cannot be undone."""
    assert grid.cli_json("cluster")["semantics"] == 1
    return grid.operator


def test_sessions_run_and_stream_under_the_first_semantics(client):
    with client.book("alpha/q0", 30) as booking:
        assert len(booking.run(BELL, shots=3, stream=True, timeout=60).shots) == 3


def test_a_booking_takes_back_its_rest_under_the_first_semantics(client):
    with client.book("alpha/q1", 600) as booking:
        booking.run(BELL, timeout=60)
        client.admin.fail("alpha/q1")
        eventually(lambda: client.device("alpha/q1").down)
        batch = booking.submit([BELL])
        eventually(lambda: booking.job.status().waiting_for)
        time.sleep(0.2)  # The time that it has asked for passes.
        client.admin.restore("alpha/q1")
        assert batch.result(60)[0].error is None


def test_a_booking_that_moves_after_the_switch_does_not_grow(grid, client):
    client.admin.tune("beta/q0", shot_s=0.001)
    ahead = client.book("beta/q0", 600)
    booking = client.book("beta/q0", 20)
    booking.submit([Command(BELL, shots=n) for n in (2100, 19_000)])
    grid.cli("cluster", "semantics", 3)
    ahead.cancel()
    eventually(lambda: len(events(booking.job, "booked")) > 1)
    log = [record.fields for record in booking.job.records("reservation")]
    end = [each["end"] for each in log if each["kind"] == "moved"][-1]
    # After a stall a late window is exchanged unused. It is paid for only until the next one starts.
    released = {each["id"] for each in log if each["kind"] == "released"}
    unused = released - {command.reservation for command in booking.job.commands()}
    *between, last = granted(booking.job)[1:]
    held = [each for each in between if each["id"] not in unused] + [last]
    assert all(each["end"] <= end for each in held), "the booking has grown"


@pytest.mark.parametrize("semantics", [pytest.param(2, marks=pytest.mark.known_bug("the booking has grown")), 3])
def test_a_booking_that_has_moved_does_not_grow_after_a_fault(cluster, tmp_path, semantics):
    grid = Unswitched(cluster.binary, tmp_path)
    try:
        client = grid.operator
        client.admin.tune("beta/q0", shot_s=0.001)
        ahead = client.book("beta/q0", 600)
        booking = client.book("beta/q0", 300)
        batch = booking.submit([Command(BELL, shots=2100)])
        grid.cli("cluster", "semantics", semantics)
        ahead.cancel()
        batch.result(60)
        client.admin.fail("beta/q0")
        eventually(lambda: client.device("beta/q0").down)
        batch = booking.submit([BELL])
        eventually(lambda: events(booking.job, "detached"))
        client.admin.restore("beta/q0")
        batch.result(60)
        eventually(lambda: len(events(booking.job, "booked")) > 1)  # A reply can come before the log shows it.
        moves = [record.fields for record in booking.job.records("reservation") if record.fields["kind"] == "moved"]
        assert all(each["end"] <= moves[-1]["end"] for each in granted(booking.job)[1:]), "the booking has grown"
    finally:
        grid.stop()
