"""Bookings that a release's client made on a release's cluster go on under this source."""

import dataclasses
import math
import os
import sys
import time
from pathlib import Path

import pytest
from cluster import events, eventually, granted
from programs import BELL
from qiskit import QuantumCircuit
from qiskit.circuit import Parameter
from releases import build, run, unpack

import reprise
from reprise.qiskit import Sampler, get_backend

FIRST, SECOND, THIRD = "6c412bb", "ed40cd2", "09fbddb7"


@pytest.fixture(scope="module")
def releases(tmp_path_factory) -> Path:
    """A folder with each release's source."""
    folder = tmp_path_factory.mktemp("releases")
    for commit in (FIRST, SECOND, THIRD):
        unpack(commit, folder)
    return folder


@dataclasses.dataclass
class Upgrade:
    releases: Path
    binary: Path
    folder: Path

    def __call__(self, server: str, library: str, script: str) -> tuple[reprise.Client, list[str]]:
        """Runs a script on a release's cluster, and upgrades that. Returns a client, and the words printed."""
        source = self.releases / server
        run(build(source), "up", "--dir", self.folder, "--detach")
        config = self.folder / "client.json"
        environment = {"PYTHONPATH": str(self.releases / library / "python/src"), "REPRISE_CONFIG": str(config)}
        preamble = f"import os, reprise\nclient, BELL = reprise.connect(), {BELL!r}\n"
        printed = run(sys.executable, "-uc", f"{preamble}{script}\nos._exit(0)", env=os.environ | environment)
        run(source / "reprise", "down", "--dir", self.folder)
        run(self.binary, "up", "--dir", self.folder, "--detach")
        return reprise.connect(reprise.Config.load(config)), printed.split()


@pytest.fixture
def upgrade(cluster, releases, tmp_path):
    yield Upgrade(releases, cluster.binary, tmp_path)
    run(cluster.binary, "down", "--dir", tmp_path)


OPEN = """
booking = client.book("alpha/q1", 600)
batch = booking.submit([reprise.Command(BELL, shots=7)])
batch.result(60)
print(booking.job.id, batch.id)
"""


@pytest.mark.parametrize("release", [FIRST, SECOND, THIRD])
def test_an_open_booking_streams_and_takes_back_its_rest_after_an_upgrade(upgrade, release):
    client, (job, batch) = upgrade(release, release, OPEN)
    with client:
        assert sum(client.batch(batch).result(60)[0].counts.values()) == 7
        booking = client.attach(int(job))
        assert len(booking.run(BELL, shots=3, stream=True, timeout=60).shots) == 3
        turned = QuantumCircuit(1)
        turned.rx(Parameter("a"), 0)
        pub = turned.measure_all(inplace=False), [[0], [math.pi]], 99
        (swept,) = Sampler(get_backend(booking)).run([pub]).result(60)
        assert swept.data.meas.array.mean(axis=(1, 2)) == pytest.approx([0, 1], abs=0.1)
        client.admin.fail("alpha/q1")
        eventually(lambda: client.device("alpha/q1").down)
        batch = booking.submit([BELL])
        eventually(lambda: booking.job.status().waiting_for)
        time.sleep(0.2)  # The time that it has asked for passes.
        client.admin.restore("alpha/q1")
        assert batch.result(60)[0].error is None


def queued(seconds: int, *shots: int) -> str:
    """A booking of the first semantics, whose language cannot ask where a window has moved to, waits behind another."""
    return f"""
ahead = client.book("beta/q0", 600)
booking = client.book("beta/q0", {seconds})
print(ahead.job.id, booking.job.id, booking.submit([reprise.Command(BELL, shots=n) for n in {shots}]).id)
"""


def reservations_after_an_exchange(job: reprise.Job) -> list[dict]:
    """Each read may lag, also behind an earlier one."""
    log = [record.fields for record in job.records("reservation")]
    return log if sum(each["kind"] == "granted" for each in log) > 1 else []


def test_a_booking_that_moves_after_an_upgrade_does_not_grow(upgrade):
    client, (ahead, job, _) = upgrade(FIRST, THIRD, queued(20, 2100, 19_000))
    with client:
        client.admin.tune("beta/q0", shot_s=0.001)
        booking = client.attach(int(job))
        client.job(int(ahead)).cancel()
        eventually(lambda: len(events(booking.job, "booked")) > 1)
        log = eventually(lambda: reservations_after_an_exchange(booking.job))
        end = [each["end"] for each in log if each["kind"] == "moved"][-1]
        # After a stall a late window is exchanged unused. It is paid for only until the next one starts.
        released = {each["id"] for each in log if each["kind"] == "released"}
        unused = released - {command.reservation for command in booking.job.commands()}
        *between, last = [each for each in log if each["kind"] == "granted"][1:]
        held = [each for each in between if each["id"] not in unused] + [last]
        assert all(each["end"] <= end for each in held), "the booking has grown"


def test_a_booking_that_has_moved_does_not_grow_after_a_fault(upgrade):
    client, (ahead, job, batch) = upgrade(FIRST, THIRD, queued(300, 2100))
    with client:
        client.admin.tune("beta/q0", shot_s=0.001)
        booking = client.attach(int(job))
        client.job(int(ahead)).cancel()
        client.batch(batch).result(60)
        client.admin.fail("beta/q0")
        eventually(lambda: client.device("beta/q0").down)
        batch = booking.submit([BELL])
        eventually(lambda: events(booking.job, "detached"))
        client.admin.restore("beta/q0")
        batch.result(60)
        eventually(lambda: len(events(booking.job, "booked")) > 1)  # A reply can come before the log shows it.
        moves = [record.fields for record in booking.job.records("reservation") if record.fields["kind"] == "moved"]
        assert all(each["end"] <= moves[-1]["end"] for each in granted(booking.job)[1:]), "the booking has grown"
