"""The provider kit, and the agent for Qiskit backends with Aer behind it, as processes beside a real cluster."""

import fcntl
import json
import math
import os
import re
import signal
import subprocess
import sys
import threading
import time
from collections import Counter
from contextlib import suppress
from types import SimpleNamespace

import cirq
import psutil
import pytest
import sympy
from cluster import Cluster, Provider, events, eventually
from programs import DICE
from qiskit import QuantumCircuit, transpile
from qiskit.circuit.classical import expr
from qiskit.circuit.random import random_circuit
from qiskit.providers.fake_provider import GenericBackendV2
from qiskit.quantum_info import SparsePauliOp, Statevector

import reprise
import reprise.cirq
from reprise.qiskit import Estimator, Sampler, get_backend
from reprise.qiskit.agent import BackendDevice, _awaited, serve
from reprise.qiskit.errors import CannotRun

FLIP = "qubit[2] q; bit[2] c; x q[0]; c = measure q;"
ENDLESS = "qubit q; bit c; while (!c) { z q; c = measure q; } x q; c = measure q;"


@pytest.fixture(scope="module")
def grid(cluster, tmp_path_factory):
    """A cluster of its own, since devices that have joined would change what other tests get."""
    grid = Cluster(cluster.binary, tmp_path_factory.mktemp("grid"))
    yield grid
    grid.stop()


@pytest.fixture(scope="module")
def client(grid):
    return grid.operator


def provide(kind, grid, tmp_path_factory):
    provider = Provider(grid, kind, tmp_path_factory.mktemp(kind))
    try:
        provider.await_up()
        yield provider
    finally:
        provider.stop()


@pytest.fixture(scope="module")
def lab(grid, tmp_path_factory):
    pytest.importorskip("qiskit_aer")
    yield from provide("lab", grid, tmp_path_factory)


@pytest.fixture(scope="module")
def dial(grid, tmp_path_factory):
    yield from provide("dial", grid, tmp_path_factory)


def test_a_device_of_the_kit_streams_fails_and_recovers(client, dial):
    with client.session("dial/dial", 5) as session:
        outcome = session.run({"step": 0.5}, shots=3, stream=True, timeout=60)
        assert (outcome.shots, outcome.value) == ([[0], [0.5], [1]], {"phases": [0.5]})
        for program, cause in ({}, "step"), ({"nan": 1}, "JSON"):
            with pytest.raises(reprise.DeviceError, match=cause):
                session.run(program, shots=1, timeout=60)
        with dial.being("broken"):
            eventually(lambda: dial.states() == {True})
            batch = session.submit([{"step": 2}], shots=1)
        assert batch.result(60)[0].value == {"phases": [2]}
    assert any("the laser is off" in fault.detail for fault in client.faults(job=session.id))
    assert next(session.job.commands()).settings == {"laser": "on"}
    assert session.job.replay().identical


def test_an_outcome_and_a_row_name_all_settings_that_their_shots_were_taken_under(tmp_path_factory, cluster):
    grid = Cluster(cluster.binary, tmp_path_factory.mktemp("own"))  # Its device would change what other tests get.
    try:
        for _ in provide("wandering", grid, tmp_path_factory):
            commands = [reprise.Command("bit c; c = measure $0;", packed=packed) for packed in (False, True)]
            with grid.operator.session("wandering/q") as session:
                plain = session.run(commands[0].program, shots=2, timeout=60)
                session.run(commands[0].program, shots=3, timeout=60)  # The bias is 0 again.
                outcomes = session.submit(commands, shots=3, stream=True).result(60)
    finally:
        grid.stop()
    assert (plain.settings, plain.later_settings) == ({"bias": 0}, [{"bias": 1}])
    for outcome in *outcomes, *outcomes[1].rows:
        assert [each["bias"] for each in (outcome.settings, *outcome.later_settings)] == [0, 1, 0]


def test_readout_is_not_corrected_afterwards_if_qubits_may_have_moved(client, lab):
    backend, far = get_backend("lab/line", client=client), QuantumCircuit(5)
    far.cx(0, 2)
    calibration = Estimator(backend, {"resilience_level": 1}).run([(transpile(far, backend), "ZZZZZ")]).result(60)
    estimator = Estimator(backend, {"twirling": {"enable_measure": True}, "default_shots": 256})
    fitted, loose = (transpile(far, each, initial_layout=range(5)) for each in (backend, None))
    assert estimator.run([(fitted, "IIIIZ")]).result(60).reanalyse(calibration=calibration)[0].data.stds > 0
    with pytest.raises(CannotRun, match="may have moved"):
        estimator.run([(loose, "IIIIZ")]).result(60).reanalyse(calibration=calibration)


def test_a_command_that_outlasts_its_window_is_tried_once(client, dial):
    blame = "device_error: the command needs more than its window of 1 s"
    for _ in range(20):  # A busy machine can take a tenth of the window, and that try rightly does not count.
        before = len(dial.runs())
        with client.session("dial/dial", 1) as session:
            (outcome,) = session.submit([{"wait": 1}], shots=1).result(60)
        errors = [command.error for command in session.job.commands()]
        assert blame not in errors[:-1]
        if errors == [blame]:
            break
    assert (errors, outcome.error) == ([blame], blame)
    with client.book("dial/dial", 60) as booking, pytest.raises(reprise.DeviceError, match=r"100 s, .* fit: 5400"):
        booking.run({"step": 1}, shots=10_000, timeout=30)
    assert len(dial.runs()) == before + 1


def test_a_late_shot_and_an_endless_estimate_fail_nothing_else(client, dial):
    with client.session("dial/dial", 30) as session:
        with pytest.raises(reprise.DeviceError, match="not one shot fits"):
            session.run({"seconds": 1e308}, shots=1, timeout=20)
        for _ in range(3):
            assert session.run({"late": 1, "step": 1}, shots=1, stream=True, timeout=20).shots == [[0]]
    assert (events(session.job, "retry"), dial.process.poll()) == ([], None)


def test_a_command_may_finish_when_its_provider_is_stopped(client, dial):
    before = len(dial.runs())
    with client.session("dial/dial", 30) as session:
        with dial.being("hold"):
            batch = session.submit([{"step": 1}], shots=1)
            eventually(lambda: len(dial.runs()) > before)
            for process in dial.process, dial.agent():  # as a service manager does
                process.terminate()
                time.sleep(0.1)
        code = dial.process.wait(30)
        dial.start()
        assert (batch.result(30)[0].ok, len(dial.runs()), code) == (True, before + 1, 0)
    dial.await_up()


def test_a_device_is_down_while_a_command_outstays_its_window(client, dial):
    with dial.being("hold"):
        with client.book("dial/dial", 1) as booking, pytest.raises(reprise.DeviceError):
            booking.run({"step": 1}, shots=1, timeout=60)
        eventually(lambda: dial.states() == {True})
    dial.await_up()


def test_a_paused_provider_runs_nothing_outside_its_window(client, dial):
    before = len(dial.runs())
    dial.process.send_signal(signal.SIGSTOP)
    try:
        assert os.WIFSTOPPED(os.waitpid(dial.process.pid, os.WUNTRACED)[1])
        with client.book("dial/dial", 0.5) as booking, pytest.raises(reprise.DeviceError):
            booking.run({"step": 1}, shots=1, timeout=60)
    finally:
        dial.process.send_signal(signal.SIGCONT)
    with client.session("dial/dial", 5) as session:
        session.run({"step": 1}, shots=1, timeout=60)
    assert len(dial.runs()) == before + 1


def test_transpile_targets_the_device_and_its_circuit_runs_unchanged(client, lab):
    backend = get_backend("lab/line", client=client)
    own = GenericBackendV2(5, ["rz", "sx", "x", "ecr"], coupling_map=[[0, 1], [1, 2], [2, 3], [3, 4]], seed=1).target
    assert client.describe("lab/line").coupling_map == sorted(backend.coupling_map) == sorted(own["ecr"])
    assert (backend.dt, backend.target["ecr"][2, 3].duration) == (own.dt, own["ecr"][2, 3].duration)
    assert [(q.t1, q.t2) for q in backend.target.qubit_properties] == [(q.t1, q.t2) for q in own.qubit_properties]

    ghz = QuantumCircuit(4)
    ghz.h(0)
    ghz.cx(0, [1, 2, 3])
    ghz.x(1)
    scheduled = transpile(ghz.measure_all(inplace=False), backend, scheduling_method="alap", seed_transpiler=1)
    assert {"ecr", "delay"} < scheduled.count_ops().keys()
    job = Sampler(backend).run([scheduled], shots=500)
    counts = job.result(60)[0].data.meas.get_counts()
    assert counts["0010"] > 150 and counts["1101"] > 150
    assert lab.runs()[-1].endswith(str(sorted(scheduled.count_ops().items())))
    assert Sampler(backend).retrieve_job(job.job_id()).result(60)[0].data.meas.get_counts() == counts

    placed = transpile(ghz, backend, initial_layout=[4, 1, 0, 2])
    observables = [SparsePauliOp(each).apply_layout(placed.layout) for each in ("IIZZ", "ZZII", "XXXX")]
    (estimated,) = Estimator(backend).run([(placed, observables)]).result(60)
    assert estimated.data.evs == pytest.approx([-1, 1, 1], abs=0.25)


def test_a_providers_compiler_keeps_folded_gates_on_their_qubits(client, lab):
    backend, pair = get_backend("lab/line", client=client), QuantumCircuit(2)
    pair.x(0)
    pair.cx(0, 1)
    options = {"resilience_level": 2, "default_shots": 2000, "twirling": {"num_randomizations": 2}}
    estimator = Estimator(backend, options | {"resilience": {"measure_noise_learning": {"num_randomizations": 2}}})
    with pytest.raises(ValueError, match="has no layout"):
        estimator.run([(pair, "ZI")])
    placed = transpile(pair, backend, initial_layout=[2, 3])
    (result,) = estimator.run([(placed, SparsePauliOp("ZI").apply_layout(placed.layout))]).result(120)
    assert result.data.evs == pytest.approx(-1, abs=0.25)
    assert all(f"('ecr', {n})" in run for n, run in zip([1, 1, 3, 3, 5, 5], lab.runs()[-6:], strict=True))


def test_a_provider_runs_a_sweep_of_cirqs(client, lab):
    a, b = cirq.LineQubit.range(2)
    circuit = cirq.Circuit(cirq.X(a) ** sympy.Symbol("t"), cirq.measure(a, b, key="ab"), cirq.SWAP(a, b))
    circuit.append(cirq.measure(b, key="b", invert_mask=(True,)))
    results = reprise.cirq.Sampler("lab/line", client=client).run_sweep(circuit, cirq.Points("t", [0, 1]), 200)
    commonest = [each.multi_measurement_histogram(keys=["ab", "b"]).most_common()[0][0] for each in results]
    assert commonest == [(0, 1), (2, 0)]


def test_work_for_any_device_goes_to_one_that_can_run_it(client, lab):
    assert "ecr" in client.device("lab/line").gates and "h" not in client.device("lab/line").gates
    wide = QuantumCircuit(12)
    wide.h(range(12))
    wide.measure_all()
    backend = get_backend(client=client, needs={"providers": ["lab"], "gates": ["rz", "sx"]})
    assert backend.num_qubits >= 12
    results = [job.result(60) for job in [backend.run(wide, shots=1) for _ in range(12)]]
    assert all(each.success and client.device(each.device).size >= 12 for each in results)


def test_a_backend_breaks_out_of_a_loop_that_is_written_out(client, lab):
    circuit = QuantumCircuit(1, 1)
    with circuit.for_loop(range(4)) as i:
        circuit.rx(math.pi * i**2, 0)
        circuit.measure(0, 0)
        with circuit.if_test((circuit.clbits[0], 1)):
            circuit.break_loop()
    assert get_backend("lab/stock", client=client).run(circuit, shots=20).result(120).get_counts() == {"1": 20}


def test_a_circuit_too_long_for_its_window_never_reaches_the_backend(client, lab):
    before = len(lab.runs())
    native, foreign = (
        "bit c; delay[1ms] $0; c = measure $0;",
        "qubit[2] q; bit c; for int i in [1:2000] { cx q[0], q[1]; barrier q; }",
    )
    with client.book("lab/line", 60) as booking:
        for program in native, foreign:
            with pytest.raises(reprise.DeviceError, match=r"its window is 60 s long; shots that fit: \d+$"):
                booking.run(program, shots=1_000_000, timeout=30)
    assert len(lab.runs()) == before
    # Aer does not wait out a delay, so the pieces are far from the window's end on any machine.
    with client.session("lab/line", 200) as session:
        assert sum(session.run(native.replace("1ms", "100ms"), shots=2500, timeout=60).counts.values()) == 2500
    assert [event["event"] for event in events(session.job, "split", "retry")] == ["split"]


def test_an_endless_circuit_fails_only_itself(client, lab):
    before = len(lab.runs())
    with client.book("lab/aer", 600) as endless:
        batch = endless.submit([ENDLESS], shots=1)
        eventually(lambda: len(lab.runs()) > before)
        with client.session("lab/basic") as other:
            for _ in range(5):
                assert other.run(FLIP, shots=5, timeout=30).counts == {"01": 5}
        assert not batch.done()
        endless.cancel()
    with client.session("lab/aer") as session:
        assert session.run(FLIP, shots=5, timeout=30).counts == {"01": 5}


@pytest.mark.parametrize("device", ["tuned", "modelled", "derived", "drifting", "edited", "pooled", "forked"])
def test_a_backend_of_the_providers_own_sees_what_its_program_changes(client, lab, device):
    lab.process.send_signal(signal.SIGHUP)
    with client.session(f"lab/{device}") as session:
        eventually(lambda: session.run("qubit q; bit c; c = measure q;", shots=5, timeout=30).counts == {"1": 5})


def test_a_simulator_that_is_isolated_by_default_can_be_replaced(client, lab):
    test_a_backend_of_the_providers_own_sees_what_its_program_changes(client, lab, "drifting")
    with client.session("lab/replaced") as session:
        outcome = session.run("qubit q; bit c; c = measure q;", shots=5, timeout=30)
    assert outcome.counts == {"1": 5}


@pytest.mark.parametrize("device", ["retargeted", "local", "equipped"])
def test_a_simulator_that_is_isolated_by_default_follows_every_change(client, lab, device):
    test_a_backend_of_the_providers_own_sees_what_its_program_changes(client, lab, "drifting")
    with client.session(f"lab/{device}") as session:
        outcome = session.run("qubit q; bit c; c = measure q;", shots=5, timeout=30)
    assert outcome.counts == {"1": 5}


def test_a_backend_that_its_process_cannot_follow_runs_nothing():
    class Own(GenericBackendV2):
        pass

    device, forked = BackendDevice("own", first := Own(2), isolated=True), BackendDevice("own", first)
    forked._inherited = device._state()
    forked._adopt(device._state())
    device.backend = Own(2)
    with pytest.raises(reprise.RepriseError, match="was replaced"):
        forked._adopt(device._state())


def test_a_simulator_that_is_sent_whole_stays_isolated(client, lab):
    with client.session("lab/stock", 3) as session:
        (outcome,) = session.submit([ENDLESS], shots=1).result(60)
        assert not outcome.ok and session.run(FLIP, shots=5, timeout=30).counts == {"01": 5}


@pytest.mark.known_bug("TimeoutError: session .* is still busy")
def test_a_simulator_of_the_providers_own_holds_up_no_other_device(client, lab):
    before = len(lab.runs())
    with client.session("lab/own") as own, client.session("lab/basic") as other, (lab.folder / "runs").open() as runs:
        fcntl.flock(runs, fcntl.LOCK_EX)
        own.submit([FLIP], shots=1)
        eventually(lambda: len(lab.runs()) > before)
        for _ in range(20):  # It takes the lock a moment after it has counted the run.
            other.run(FLIP, shots=1, timeout=3)


def test_a_simulator_whose_process_was_replaced_repeats_no_shots(client, lab):
    def shots_of_a_new_process():
        keepers = psutil.Process(lab.process.pid).children()
        for worker in [worker for keeper in keepers for worker in keeper.children()]:
            worker.kill()
            eventually(lambda worker=worker: worker.status() == psutil.STATUS_ZOMBIE and worker.num_threads() == 1)
        with client.session("lab/basic") as session:
            return session.run(DICE, shots=20, stream=True, timeout=60).shots

    assert shots_of_a_new_process() != shots_of_a_new_process()


def test_wide_shots_take_little_memory(client, lab):
    provider = psutil.Process(lab.process.pid)
    with client.session("lab/aer") as session:
        wide = "qubit q; bit[16384] c; x q; c[0] = measure q;"
        assert session.run(wide, shots=20_000, timeout=60).counts == {"1".zfill(16384): 20_000}
    # The shots alone would be 328 MB.
    assert lab.agent().memory_info().rss < 250e6 and provider.memory_info().rss < 500e6
    with client.book("lab/aer", 60) as booking:
        random = "qubit[20] q; bit[16364] pad; bit[20] c; h q; c = measure q;"
        batch = booking.submit([random], shots=1_000_000)
        assert eventually(lambda: events(booking.job, "split"))[0]["shots"] == 1024
        batch.cancel()


FROZEN = """
import ctypes
from reprise import provider
provider._FROZEN_S = 1.5
with provider._exit_if_frozen():
    ctypes.PyDLL(None).sleep(600)  # It keeps the interpreter's lock.
"""


def test_a_provider_in_which_nothing_can_run_exits():
    done = subprocess.run([sys.executable, "-c", FROZEN], capture_output=True, text=True, timeout=60)
    assert done.returncode != 0 and "Timeout" in done.stderr


class FlakyJob:
    """Runs until it is cancelled. Two of three requests about it are lost."""

    def __init__(self):
        self.requests, self.ended = 0, False

    def request(self):
        self.requests += 1
        if self.requests % 3:
            raise ConnectionError

    def in_final_state(self):
        self.request()
        return self.ended

    def cancel(self):
        self.request()
        self.ended = True

    def result(self):
        self.request()
        return "its result"


def test_a_backends_job_keeps_its_device_through_failed_requests():
    job, command = FlakyJob(), SimpleNamespace(id="1.0.1", abandoned=threading.Event())
    command.abandoned.set()
    assert (_awaited(job, command), job.ended) == ("its result", True)


def test_a_job_whose_state_cannot_be_read_ends_with_its_result():
    ended, command = threading.Event(), SimpleNamespace(id="1.0.1", abandoned=threading.Event())
    began = time.monotonic()

    def in_final_state():
        if time.monotonic() > began + 60:
            pytest.fail("its result was never taken")
        raise ConnectionError

    def result():
        command.abandoned.set()
        return ended.wait() and "its result"

    job = SimpleNamespace(in_final_state=in_final_state, result=result, cancel=ended.set)
    assert _awaited(job, command) == "its result"


@pytest.mark.known_bug("it keeps its device")
def test_so_does_one_that_gives_no_result_either():
    over, command = threading.Event(), SimpleNamespace(id="1.0.1", abandoned=threading.Event())
    command.abandoned.set()

    def answer():
        if not over.is_set():
            raise ConnectionError
        return True

    job = SimpleNamespace(in_final_state=answer, result=answer, cancel=answer)
    (waiting := threading.Thread(target=_awaited, args=(job, command), daemon=True)).start()
    waiting.join(2)
    is_waiting, _ = waiting.is_alive(), over.set()
    assert not is_waiting, "it keeps its device"


DIALECTS = [
    "qubit[3] q; bit[3] c; h q[0]; cnot q[0], q[1]; gpi2(0.3) q[2]; ms(0.1, 0.2, 0.9) q[1], q[2]; c = measure q;",
    'OPENQASM 2.0; include "hqslib1.inc"; qreg q[2]; creg a[1]; creg b[1]; U1q(1, 2) q[0]; ZZ q[0], q[1]; h q[1];'
    "measure q[0] -> a[0]; if (a == 1) x q[1]; measure q[1] -> b[0];",
    "gate x a { h a; } gate sx a { rx(pi/2) a; } qubit[2] q; bit[2] c; x q[0]; sx q[1]; sx q[1]; c = measure q;",
    "qubit[3] q; bit[3] c; ry(1) q; negctrl @ ctrl @ pow(0.3) @ x q[2], q[0], q[1]; inv @ t q[1]; h q; c = measure q;",
    "qubit[4] q; bit[3] c; bit d; ry(1) q[0:2]; c = measure q[0:2]; if (c > 2 && !c[0]) x q[3]; else ry(0.4) q[3];"
    "d = measure q[3];",
    "qubit[2] q; bit[12] c; bit d; h q[0]; c[11] = measure q[0]; if (c != 2048) x q[1]; d = measure q[1];",
    "qubit[3] q; bit[3] c; for int i in [0:2] { h q[i]; c[i] = measure q[i]; if (c[i]) break; }",
    "qubit[2] q; bit[2] c; for int i in [0:1] { h q[i]; c[i] = measure q[i]; if (c[i]) continue; ry(1) q[i]; }"
    "c = measure q;",
    "def flip(qubit a) { ry(2) a; } qubit[2] q; bit c; flip(q[0]); measure q[0]; cx q[0], q[1]; c = measure q[1];",
    "qubit q; h q;",
]


def test_aer_agrees_with_the_exact_simulator(client, grid, lab, tmp_path):
    with client.session("lab/aer") as session:
        outcomes = session.submit(DIALECTS, shots=3000).result(60)
    for program, outcome in zip(DIALECTS, outcomes, strict=True):
        (tmp_path / "c.qasm").write_text(program)
        exact = grid.cli_json("circuit", tmp_path / "c.qasm", "--exact")["probabilities"]
        assert outcome.ok, (program, outcome.error)
        assert {bits: n / 3000 for bits, n in outcome.counts.items()}.keys() <= exact.keys(), program
        assert {bits: outcome.counts.get(bits, 0) / 3000 for bits in exact} == pytest.approx(exact, abs=0.05), program


@pytest.mark.parametrize("device", ["lab/aer", "lab/basic"])
def test_qiskits_circuits_mean_the_same_behind_the_agent(client, lab, device):
    circuits = [random_circuit(4, 5, seed=seed) for seed in range(4)]
    result = (
        get_backend(device, client=client).run([c.measure_all(inplace=False) for c in circuits], shots=3000).result(60)
    )
    for n, circuit in enumerate(circuits):
        exact = Statevector(circuit).probabilities_dict()
        assert {bits: result.get_counts(n).get(bits, 0) / 3000 for bits in exact} == pytest.approx(exact, abs=0.05)


@pytest.mark.parametrize("device", ["lab/aer", "alpha/q0"])
def test_loops_and_switches_are_transpiled_and_run(client, lab, device):
    circuit = QuantumCircuit(3, 3)
    with circuit.for_loop(range(4)):
        circuit.rx(1.5707963267948966, 0)
        circuit.x(1)
        circuit.measure(1, 1)
        with circuit.if_test(expr.logic_not(circuit.clbits[1])):
            circuit.break_loop()
    circuit.measure(0, 0)
    with circuit.switch(circuit.cregs[0]) as case:
        with case(1):
            circuit.x(2)
        with case(case.DEFAULT):
            circuit.h(2)
    circuit.measure(2, 2)
    backend = get_backend(device, client=client)
    assert backend.run(transpile(circuit, backend), shots=200).result(60).get_counts()["101"] > 180


def test_routing_keeps_the_last_measurement_into_a_bit(client, lab):
    program = (
        "qubit[4] q; bit[2] c; x q[1]; x q[3]; c[0] = measure q[3]; ccx q[0], q[1], q[2];"
        "c[1] = measure q[3]; c[0] = measure q[2];"
    )
    with client.session("lab/line") as session:
        assert session.run(program, shots=200, timeout=60).counts.get("10", 0) > 120


def test_what_a_backend_cannot_run_is_named(client, lab):
    with client.session("lab/line") as session:
        for program, cause in [
            ("qubit[6] q; h q;", "needs 6 qubits, and lab/line has 5"),
            ("qubit q; int n; bit c; c = measure q; n += c;", "line 1: .* classical variables"),
            ("qubit q; nosuch q;", "nosuch"),
            ("qubit q; bit c; c = measure q;" + "if (c) {" * 900 + "x q;" + "}" * 900, "recursion"),
        ]:
            with pytest.raises(reprise.DeviceError, match=cause):
                session.run(program, timeout=60)
        assert session.run(FLIP, shots=100, timeout=60).counts["01"] > 80
    with lab.being("broken"):
        eventually(lambda: client.device("lab/aer").down)
    lab.await_up()


def test_each_command_reaches_aer_at_most_once_through_kills_and_restarts(client, grid, lab):
    def kill_provider():
        agent = lab.agent()
        lab.process.kill()
        lab.process.wait()
        agent.wait(60)
        lab.start()

    def kill_agent():
        lab.agent().kill()
        assert lab.process.wait(60) != 0
        lab.start()

    def restart_leader():
        with grid.killed(grid.leader()):
            pass

    def pause_agent():
        lab.agent().suspend()
        eventually(lambda: client.device("lab/aer").down)
        lab.agent().resume()

    # Each circuit's one outcome spells its number, so an answer to another command would show.
    def spell(n):
        return "qubit[6] q; bit[6] c;" + "".join(f"x q[{i}];" for i in range(6) if n >> i & 1) + "c = measure q;"

    before, faults = len(lab.runs()), [kill_provider, kill_agent, restart_leader, pause_agent]
    with client.session("lab/aer", 600, retry_unknown=True) as session:
        for k, fault in enumerate(faults):
            numbers, ran = range(10 * k, 10 * k + 10), len(lab.runs())
            with lab.being("hold"):
                batch = session.submit(map(spell, numbers), shots=7)
                eventually(lambda ran=ran: len(lab.runs()) > ran)
                fault()
            assert [outcome.counts for outcome in batch.result(120)] == [{f"{n:06b}": 7} for n in numbers]

    def name(command):
        return f"{session.id}.{command.part}.{command.id}"

    runs, commands = Counter(lab.runs()[before:]), list(session.job.commands())
    assert set(runs.values()) == {1}
    answered = {name(command) for command in commands if not command.error}
    assert len(answered) == 40 and answered <= runs.keys() <= set(map(name, commands))
    # The session asks anew for what was in the device at a kill or a pause, and for nothing else that had run.
    assert len(runs) <= 43
    assert session.job.replay().identical


def test_backends_are_served_by_their_names(monkeypatch):
    served, backend = [], GenericBackendV2(3)
    monkeypatch.setattr("reprise.provider.serve", lambda *arguments: served.extend(arguments))
    serve({"fake": backend}, "agent-3", "grid.toml")
    (device,), *place = served
    assert (device.name, device.size, device.backend, device.isolated) == ("fake", 3, backend, True)
    assert place == ["agent-3", "grid.toml"]


def test_an_agent_is_not_killed_for_writing_to_a_provider_that_has_died(grid):
    node = re.match(r"agent-\d+", grid.cli("cluster", "add-agent", "gone", "--dir", grid.folder))[0]
    command = [grid.binary, "agent", node, "--cluster", grid.folder / "reprise.toml"]
    devices = [{"name": f"q{n}", "domain": "quantum", "size": 1} for n in range(50)]
    with subprocess.Popen(command, env=grid.environment, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as agent:
        agent.stdin.write(json.dumps({"devices": devices}).encode() + b"\n")
        agent.stdin.flush()
        assert json.loads(agent.stdout.readline())["call"] == "check"
        agent.stdout.close()
        agent.stdin.close()  # It then cancels each device's check.
        assert agent.wait(60) == 0


def test_the_agents_command_names_its_mistakes(grid):
    pytest.importorskip("qiskit_aer")
    for arguments, cause in [
        (["agent-9", "aer=nosuch:Backend"], "No module named 'nosuch'"),
        (["agent-9", "aer=qiskit_aer:AerSimulator"], "cannot read the credentials of agent-9"),
    ]:
        command = [sys.executable, "-m", "reprise.qiskit.agent", *arguments, "--cluster", grid.folder / "reprise.toml"]
        done = subprocess.run(command, env=grid.environment, capture_output=True, text=True, timeout=60)
        assert done.returncode != 0 and cause in done.stderr


@pytest.mark.parametrize(("begun", "agent_too"), [(False, False), (True, False), (True, True)])
def test_a_command_is_not_blamed_for_its_providers_pause(client, dial, begun, agent_too):
    paused = [psutil.Process(dial.process.pid), *[dial.agent()] * agent_too]
    with client.session("dial/dial", 2) as session:
        before = len(dial.runs())
        try:
            with dial.being("hold"):
                if not begun:
                    paused[0].suspend()
                batch = session.submit([{"step": 1}], shots=1)
                eventually(lambda: not begun or len(dial.runs()) > before)
                for process in paused:
                    process.suspend()
            time.sleep(2.5)
        finally:
            for process in paused:
                process.resume()
        assert batch.result(60)[0].error is None


def test_a_command_is_not_blamed_for_a_pause_of_its_isolated_process(client, lab):
    with client.session("lab/aer", 60) as first:  # The process's first run is slow.
        first.run(FLIP, shots=1, timeout=60)
    with client.session("lab/aer", 2) as session:
        (lab.folder / "pause").touch()
        batch = session.submit([FLIP], shots=1)
        paused = eventually(lambda: next(lab.folder.glob("paused-*"), None))
        time.sleep(2.5)
        with suppress(ProcessLookupError):
            os.kill(int(paused.name.removeprefix("paused-")), signal.SIGCONT)
        paused.unlink()
        assert batch.result(60)[0].error is None


def test_an_isolated_process_that_keeps_the_lock_is_not_taken_for_paused(client, lab):
    # A command that truly loses a tenth of its window is not blamed, and a crowded machine can take a second.
    with client.session("lab/aer", 40) as session:
        (outcome,) = session.submit([ENDLESS], shots=1).result(120)
    assert "needs more than its window" in outcome.error


@pytest.mark.known_bug("'needs more than its window' in 'window_ended'")
def test_a_device_that_keeps_the_providers_lock_is_not_taken_for_paused(client, dial):
    with client.book("dial/dial", 1) as booking:
        (outcome,) = booking.submit([{"step": 1, "lock": 1.5}], shots=1).result(60)
    assert "needs more than its window" in outcome.error


def test_a_command_that_loses_every_window_is_given_up(client, dial):
    with client.session("dial/dial", 1) as session:
        assert session.submit([{"step": 1, "lock": 1.5}], shots=1).result(60)[0].error


def test_a_command_is_not_blamed_for_a_lock_that_another_thread_kept_once(client, dial):
    with client.session("dial/dial", 1) as session:
        assert session.submit([{"step": 1, "bystander": 1.5}], shots=1).result(60)[0].error is None


@pytest.mark.parametrize("noticed", [False, True])
def test_a_command_that_is_sent_to_a_dead_agent_runs_at_its_successor(client, dial, noticed):
    before = len(dial.runs())
    with client.book("dial/dial", 600) as booking, client.session("dial/dial", 60, idle=1) as rival:
        booking.run({"step": 1}, shots=1, timeout=60)
        rival.submit([{"step": 1}], shots=1)  # It gets a turn if the booking's place is not kept.
        dial.agent().kill()
        dial.process.wait(60)
        client.submit(source="def main(args):\n    sleep(0.1)").wait(60)  # The first command's epoch is then over.
        batch = booking.submit([{"step": 1}], shots=1)
        eventually(lambda: not noticed or dial.states() == {True})
        dial.start()
        (outcome,) = batch.result(120)
        rival.cancel()
    assert (outcome.error, sum(run.startswith(f"{booking.id}.") for run in dial.runs()[before:])) == (None, 2)
    assert booking.job.replay().identical


def test_a_command_that_its_dead_agent_had_begun_is_not_sent_again(client, dial):
    before = len(dial.runs())
    with client.book("dial/dial", 600) as booking:
        with dial.being("hold"):
            batch = booking.submit([{"step": 1}], shots=1)
            eventually(lambda: len(dial.runs()) > before)
            dial.agent().kill()
        dial.process.wait(60)
        dial.start()
        assert (batch.result(120)[0].error, len(dial.runs())) == ("outcome_unknown", before + 1)


@pytest.mark.known_bug("'late' != 'late'")
def test_a_provider_that_is_paused_after_its_last_check_starts_nothing_late(client, dial):
    session = client.session("dial/dial", 1)
    session.submit([{"step": 1, "pause": True}], shots=1)
    eventually(lambda: psutil.Process(dial.process.pid).status() == psutil.STATUS_STOPPED)
    session.cancel(), session.job.wait(60)
    time.sleep(1.5)
    before = len(dial.runs())
    dial.process.send_signal(signal.SIGCONT)
    assert eventually(lambda: dial.runs()[before:])[0] != "late"
