"""A script's command that is on its device when an outage begins."""

import signal
import threading
import time
from contextlib import ExitStack

import pytest
from cluster import NODES, Cluster, Provider, eventually
from script_runs import Scripts, finished, job_of

THREE_STEPS = """
    with client.session("dial/dial", {seconds}) as session:
        steps = [{{"step": n}} for n in range(3)]
        print(session.run(steps[0], shots=1).value)
        (notes.parent / "hold").touch()
        for outcome in session.submit(steps[1:], shots=1).result():
            print(outcome.value)
"""
ALL_THREE = [f"{{'phases': [{n}]}}" for n in range(3)]


@pytest.fixture(scope="module")
def device(cluster, tmp_path_factory):
    folder = tmp_path_factory.mktemp("outages")
    with ExitStack() as cleanup:
        grid = Cluster(cluster.binary, folder / "grid")
        cleanup.callback(grid.stop)
        device = Provider(grid, "dial", folder)
        cleanup.callback(device.stop)
        device.scripts = Scripts(grid, "ada", folder)
        yield device


def held_at_the_second_command(device, seconds=60):
    device.await_up()
    (device.folder / "runs").write_text("")
    host = device.scripts.start(device.scripts.write(THREE_STEPS.format(seconds=seconds)))
    eventually(lambda: len(device.runs()) == 2)
    return host


@pytest.mark.parametrize(
    ("nodes", "with_agent", "seconds"),
    [(NODES, False, 60), (NODES, True, 60), (NODES, True, 5), ((), True, 60)],
    ids=["the cluster", "everything", "everything, past the turn's end", "the agent"],
)
def test_it_runs_once_through_a_pause_of(device, nodes, with_agent, seconds):
    host = held_at_the_second_command(device, seconds)
    with device.cluster.paused(*nodes):
        if with_agent:
            device.agent().suspend()
        time.sleep(7)
        (device.folder / "hold").unlink()
        time.sleep(0.2)
        device.agent().resume()
    run = finished(host)
    assert (run.lines, len(device.runs())) == (ALL_THREE, 3), run.stderr


def test_it_runs_once_when_its_agent_is_stopped(device):
    host = held_at_the_second_command(device)
    device.agent().send_signal(signal.SIGTERM)
    time.sleep(0.5)
    (device.folder / "hold").unlink()
    device.process.wait()
    device.start()
    run = finished(host)
    assert (run.lines, len(device.runs())) == (ALL_THREE, 3), run.stderr


def test_a_simulator_works_on_through_an_outage(device):
    grid, scripts = device.cluster, device.scripts
    grid.cli("devices", "set", "alpha/q0", "shot_s=0.08")
    host = scripts.start(scripts.write('client.session("alpha/q0").run(RABI, {"theta": 0}, shots=100)'))
    job = grid.operator.job(job_of(host))
    eventually(lambda: list(job.commands()))
    with grid.paused(*(node for node in NODES if not node.startswith("agent"))):
        time.sleep(6)
    assert finished(host).state == "succeeded"
    assert [each.error for each in job.commands()] == [None]


def test_a_dead_scripts_long_batch_frees_its_device_and_goes_on_with_the_resume(device):
    grid, scripts = device.cluster, device.scripts
    grid.cli("devices", "set", "alpha/q1", "shot_s=0.01")
    first = scripts.run("""
        batch = client.session("alpha/q1").submit([reprise.Command(RABI, {"theta": n}) for n in range(100)], shots=50)
        client.devices(), crash()
        print(len(batch.result()))
    """)
    died, job = time.monotonic(), grid.operator.job(first.job)
    eventually(lambda: list(job.commands()) and not grid.operator.reservations(job=job.id))
    assert time.monotonic() - died < 10
    grid.cli("devices", "set", "alpha/q1", "shot_s=0.00001")
    assert scripts.resume(job.id).lines == ["100"]
    assert [(each.request["inputs"]["theta"], each.error) for each in job.commands()] == [(n, None) for n in range(100)]


def test_no_command_goes_to_an_agent_that_died_with_the_cluster(device):
    device.await_up()
    host = device.scripts.start(
        device.scripts.write("""
        with client.session("dial/dial", idle=60) as session:
            print(session.run({"step": 0}, shots=1).value)
            while not (notes / "go").exists():
                __import__("time").sleep(0.01)
            print(session.run({"step": 1}, shots=1).value)
    """)
    )
    host.stdout.readline()
    with device.cluster.killed(*NODES):
        device.agent().kill()
        device.stop()
        time.sleep(1)
        (device.scripts.notes / "go").touch()
        threading.Timer(3, device.start).start()
    run = finished(host)
    assert run.lines == ALL_THREE[1:2], run.stderr
