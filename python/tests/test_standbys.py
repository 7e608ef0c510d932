"""A provider of the Python kit that has two machines."""

import copy
import shutil
from types import SimpleNamespace

import pytest
from cluster import Cluster, Provider, eventually
from qiskit.providers.basic_provider import BasicSimulator

import reprise.provider
from reprise.qiskit.agent import BackendDevice


@pytest.fixture
def machines(cluster, tmp_path_factory):
    grid = Cluster(cluster.binary, tmp_path_factory.mktemp("grid"))
    holder = Provider(grid, "spare", tmp_path_factory.mktemp("holder"))
    standby = copy.copy(holder)
    try:
        holder.await_up()
        standby.folder = tmp_path_factory.mktemp("standby")
        shutil.copytree(grid.folder / "credentials", standby.folder / "credentials")
        shutil.copy(grid.folder / "reprise.toml", standby.folder)
        (standby.folder / "runs").touch()
        standby.cluster = SimpleNamespace(folder=standby.folder, environment=grid.environment)
        standby.start()
        eventually(lambda: "standby on" in grid.cli("cluster", "--all"))
        yield grid, holder, standby
    finally:
        holder.stop(), standby.stop(), grid.stop()


def test_a_batch_goes_on_at_the_standby_of_a_drained_provider(machines):
    grid, holder, standby = machines
    with grid.operator.session("spare/dial", 60) as session:
        batch = session.submit([{"step": 1}] * 30, shots=1)
        first = session.submit([{"step": 1}], shots=1)
        eventually(holder.runs)
        assert "drained process" in grid.cli("cluster", "may-stop", holder.node)
        holder.stop()
        last = session.submit([{"step": 1}], shots=1)
        assert [each.error for one in (batch, first, last) for each in one.result(60)] == [None] * 32
    runs = holder.runs() + standby.runs()
    assert standby.runs() and len(set(runs)) == len(runs) == 32


def test_an_agent_ends_with_its_provider_though_a_child_of_that_has_its_pipes(machines):
    grid, holder, _ = machines
    with holder.being("fork"), grid.operator.session("spare/dial") as session:
        assert session.run({"step": 1}, shots=1, timeout=60).ok
        agent = holder.agent()
        holder.stop()
        agent.wait(60)


def test_a_standby_leaves_a_device_alone_while_its_dead_holders_window_lasts(machines):
    grid, holder, standby = machines
    with holder.being("hold"), grid.operator.book("spare/dial", 600) as booking:
        batch = booking.submit([{"step": 1}], shots=1)
        eventually(holder.runs)
        holder.agent().kill()
        assert batch.result(120)[0].error == "outcome_unknown"
    with grid.operator.session("spare/dial", 1) as session:
        batch = session.submit([{"step": 1}], shots=1)
        with pytest.raises(TimeoutError):
            batch.result(8)
        session.cancel()
    assert standby.runs() == []


def test_a_restart_leaves_a_device_alone_while_its_dead_agents_window_lasts(cluster, tmp_path):
    grid = Cluster(cluster.binary, tmp_path)
    (tmp_path / "provider").mkdir()
    provider = Provider(grid, "unsaid", tmp_path / "provider")
    try:
        provider.await_up()
        with provider.being("hold"), grid.operator.book("unsaid/dial", 600) as booking:
            batch = booking.submit([{"step": 1}], shots=1)
            eventually(provider.runs)
            provider.agent().kill()
            provider.process.wait(60)
            provider.start()
            assert batch.result(120)[0].error == "outcome_unknown"
        with grid.operator.session("unsaid/dial", 1) as session:
            batch = session.submit([{"step": 1}], shots=1)
            with pytest.raises(TimeoutError):
                batch.result(8)
            session.cancel()
        assert len(provider.runs()) == 1
    finally:
        provider.stop(), grid.stop()


@pytest.mark.parametrize("kinds, said", [("s", True), ("sd", False), ("d", False)])
def test_only_stock_simulators_say_by_themselves_that_they_stop(monkeypatch, kinds, said):
    class Equipment(BasicSimulator):
        pass

    def started(command, **_):
        raise InterruptedError(" ".join(command))

    monkeypatch.setattr("shutil.which", lambda name: name)
    monkeypatch.setattr("subprocess.Popen", started)
    backends = {"s": BasicSimulator(), "d": Equipment()}
    with pytest.raises(InterruptedError) as command:
        reprise.provider.serve([BackendDevice(k, backends[k], isolated=False) for k in kinds], "agent-1")
    assert ("--stops-within" in str(command.value)) == said


def test_a_time_to_stop_must_be_positive():
    with pytest.raises(ValueError, match="stops_within"):
        reprise.provider.serve([], "agent-1", stops_within=-1)
