"""Programs that were written for IBM's runtime."""

import json
import re
import subprocess
import sys
import time
from contextlib import nullcontext
from datetime import UTC, datetime, timedelta

import numpy as np
import pytest
from cluster import ROOT, Cluster, Runner, eventually
from qiskit import ClassicalRegister, QuantumCircuit, transpile
from qiskit.circuit import Parameter
from qiskit.exceptions import QiskitError
from qiskit.primitives.containers.estimator_pub import EstimatorPub
from qiskit.providers.exceptions import QiskitBackendNotFoundError
from qiskit.quantum_info import SparsePauliOp
from script_runs import logged

import reprise
import reprise.qiskit
from reprise.qiskit import runtime
from reprise.qiskit.runtime import Batch, EstimatorV2, QiskitRuntimeService, SamplerV2, Session
from reprise.qiskit.runtime.fake_provider import FakeManilaV2

PAIR = QuantumCircuit(2)
PAIR.h(0)
PAIR.cx(0, 1)
MEASURED = PAIR.measure_all(inplace=False)
TWIRLING = {"enable_gates": True, "enable_measure": True}

SCRIPT = """
from qiskit import QuantumCircuit, transpile
from reprise.qiskit.runtime import *
service = QiskitRuntimeService()
backend = service.least_busy(min_num_qubits=100)
chain = QuantumCircuit(3); chain.h(0); chain.cx([0, 1], [1, 2])
options = dict(twirling=dict(enable_gates=True, enable_measure=True, num_randomizations=4), max_execution_time=50)
options["dynamical_decoupling"] = dict(enable=True)
with Session(backend, "1h") as session:
    first = SamplerV2(options=options).run([transpile(chain.measure_all(inplace=False), backend)], shots=99)
    print(first.result()[0].data.meas.get_bitstrings(), first.usage(), first.metrics(), flush=True)
    crash()
    native = transpile(chain, backend, initial_layout=[0, 1, 2])
    second = EstimatorV2(options=options).run([(native, "I" * 153 + "XXX")], precision=0.1)
print(service.job(second.job_id()).result()[0].data.evs, session.details(), backend.properties().last_update_date)
print([each.primitive_id for each in service.jobs(session_id=session.session_id)], len(service.jobs()))
"""

INTERRUPTED = """
from qiskit import QuantumCircuit
from reprise.qiskit.runtime import *
coin = QuantumCircuit(1); coin.measure_all()
with Session(QiskitRuntimeService().backend("alpha/q0")) as session:
    began = reprise.now()
    for n in range(2):
        SamplerV2().run([coin]).result(), reprise.sleep(0.5), reprise.save("done", n), crash(n)
print(reprise.now() - began, session.usage())
"""


@pytest.fixture(scope="module")
def cluster(binary, tmp_path_factory):
    cluster = Cluster(binary, tmp_path_factory.mktemp("cluster") / "größe", runners=1, archive="archive", aer=True)
    yield cluster
    cluster.stop()


@pytest.fixture
def service(client):
    return QiskitRuntimeService(client=client)


@pytest.fixture
def slow(service, admin):
    """A shot takes a millisecond."""
    admin.tune("beta/q1", shot_s=0.001)
    yield service.backend("beta/q1")
    admin.tune("beta/q1", shot_s=0.000002)


@pytest.mark.parametrize(
    ("program", "expected"),
    [
        ("ghz.py 12", r"nearest (0\.9|1\.0)\d+, farthest (0\.[6-9])"),
        ("chsh.py 9", r"witness 2\.[6-9]"),
        ("coherence.py 40", r"T1 is (1[6-9]|2[0-3])\d us.*\n.*: 0\.[345]\d+, and with decoupling 0\.1"),
        ("feedback.py 1", r"arrived in 9\d"),
        ("mitigation.py 4 2000", r"none: 0\.[89](.*\n)+extrapolation: (0\.9|1\.0)"),
        ("qaoa.py 4", r"energy -[12]\.\d+, likeliest cut (0101|1010)"),
    ],
)
def test_the_examples_give_their_answers(cluster, program, expected):
    command = [sys.executable, *program.split()]
    done = subprocess.run(
        command, cwd=ROOT / "examples/runtime", env=cluster.environment, capture_output=True, text=True
    )
    assert re.search(expected + r".*\n(DONE|Closed).* s of device time", done.stdout), done.stdout + done.stderr


def test_backends_are_chosen_and_described_as_at_ibm(service, admin):
    assert [each.name for each in service.backends(min_num_qubits=127, simulator=False)] == ["aer/q0"]
    assert len(service.backends(filters=lambda each: each.num_qubits == 20, dynamic_circuits=True)) == 4
    assert not service.backends(simulator=True)
    with pytest.warns(UserWarning, match="no ibm_fez, so aer/q0 stands in"):
        wide = service.backend("ibm_fez")
    assert wide.configuration().basis_gates == wide.basis_gates == ["cz", "id", "rz", "sx", "x"]
    stated = wide.properties()
    assert stated.t1(5) == pytest.approx(wide.qubit_properties(5).t1) and not stated.faulty_qubits()
    assert stated.gate_error("cz", (3, 16)) == wide.target["cz"][3, 16].error
    assert stated.readout_error(9) == wide.target["measure"][9,].error
    assert service.backend("alpha/q0").properties().gate_length("cx", [4, 9]) == pytest.approx(64e-9)

    with service.client.book("aer/q0", 30) as booking:
        assert wide.status().pending_jobs == 1 and service.least_busy().name != "aer/q0"
        with Batch(wide):
            assert SamplerV2().run([MEASURED]).job_id().startswith(f"{booking.id}-")
    for refused, problem in {
        lambda: service.least_busy(min_num_qubits=200): "no working device has {'min_num_qubits': 200}",
        lambda: service.backend("q0"): "more than one",
        lambda: service.backend("aer/q0", use_fractional_gates=True): "use_fractional_gates",
    }.items():
        with pytest.raises(QiskitBackendNotFoundError, match=problem):
            refused()
    with pytest.raises(runtime.IBMInputValueError, match="chosen by colour"):
        service.backends(colour="blue")
    with pytest.warns(UserWarning, match="account's channel, token$"):
        QiskitRuntimeService("ibm_cloud", "secret", client=service.client)
    with pytest.raises(ImportError, match="Reprise has no NoiseLearner"):
        from reprise.qiskit.runtime import NoiseLearner  # noqa: F401


def test_a_samplers_twirls_change_no_outcome(service, noiseless):
    circuit = QuantumCircuit(3, 3)
    circuit.add_register(again := ClassicalRegister(2, "again"))
    circuit.rx(Parameter("a"), 0)
    circuit.cx(0, 1)
    circuit.measure(1, 0)
    circuit.cx(1, 2)
    circuit.measure(2, again[0])
    with circuit.if_test((again[0], 1)):
        circuit.x(0)
    circuit.x(2)
    circuit.measure([0, 1, 2], [1, 2, again[1]])
    sampler = SamplerV2(service.backend("alpha/q0"), {"twirling": TWIRLING})
    job = sampler.run([(circuit, [[0], [np.pi]], 1001), *[(circuit, [np.pi], 10)] * 8])
    for result in job.result(), service.job(job.job_id()).result():
        assert [result[0].data.c[n].get_counts() for n in (0, 1)] == [{"000": 1001}, {"101": 1001}]
        assert [result[0].data.again[n].get_counts() for n in (0, 1)] == [{"10": 1001}, {"01": 1001}]
        assert result[0].metadata["num_randomizations"] == 16 and result.metadata["twirling"]["enable_gates"]
        assert [each.data.c.get_counts() for each in result[1:]] == [{"101": 10}] * 8
    sampler.options.twirling.update(num_randomizations=2, shots_per_randomization=70_000)
    assert sampler.run([(circuit, [np.pi])]).result()[0].data.c.get_counts() == {"101": 140_000}
    with pytest.raises(QiskitError, match="needs 200000 shots, but twirling allows 2 times 70000"):
        sampler.run([(circuit, [0])], shots=200_000)


def test_an_estimator_ignores_final_measurements(service):
    for backend in service.backend("aer/q0"), FakeManilaV2():
        native = transpile(MEASURED, backend, initial_layout=[3, 2])
        both = SparsePauliOp("XX").apply_layout(native.layout)
        result = EstimatorV2(backend).run([(native, both), EstimatorPub.coerce((native, both))]).result()
        assert [each.data.evs for each in result] == pytest.approx([1, 1], abs=0.15)
        assert native.count_ops()["measure"] == 2


def test_twirled_measurements_err_alike_on_0_and_1_of_the_qubits_that_a_native_circuit_names(service):
    backend = service.backend("aer/q0")
    errors = [backend.properties().readout_error(qubit) for qubit in range(156)]
    zero = QuantumCircuit(156, 1)
    zero.measure(int(np.argmax(errors)), 0)
    for twirls, share in (False, 0.7), (True, 1):
        options = {"twirling": {"enable_measure": twirls, "num_randomizations": 400 if twirls else "auto"}}
        counts = SamplerV2(backend, options).run([zero], shots=100_000).result()[0].data.c.get_counts()
        assert counts["1"] / 100_000 == pytest.approx(share * max(errors), rel=0.14)


def test_a_job_stops_at_its_max_execution_time_and_its_session_goes_on(service, slow):
    with Session(slow) as session:
        long = SamplerV2(options={"max_execution_time": 0.5}).run([MEASURED] * 4, shots=10_000)
        short = SamplerV2(options={"max_execution_time": 30}).run([MEASURED], shots=300)
        assert short.usage() == 0 or short.done()
    with pytest.raises(runtime.RuntimeJobMaxTimeoutError, match="max_execution_time"):
        long.result()
    assert long.status() == "ERROR" and 0.5 <= long.usage() < 9
    assert short.result()[0].data.meas.num_shots == 300 and short.status() == "DONE" and short.usage() >= 0.28
    assert session.status() == "Closed" and session.usage() >= long.usage() + short.usage()
    with pytest.raises(runtime.IBMRuntimeError, match="closed"):
        SamplerV2(session).run([MEASURED])
    with pytest.raises(QiskitError, match="max_execution_time"):
        own = reprise.qiskit.get_backend("beta/q1", client=service.client)
        reprise.qiskit.Sampler(own, {"max_execution_time": 0.1}).run([MEASURED], shots=10_000).result()


@pytest.mark.known_bug("RuntimeJobTimeoutError|JobTimeout")
def test_in_a_booking_the_device_stops_at_it_too(service, slow):
    with service.client.book("beta/q1", 90) as booking:
        long = SamplerV2(slow, {"max_execution_time": 0.2}).run([MEASURED], shots=60_000)
        long.wait_for_final_state(30)
        try:
            SamplerV2(slow).run([MEASURED], shots=1).result(2)
        finally:
            booking.cancel()


def test_waiting_for_the_device_uses_none_of_a_jobs_time(service, slow, cluster):
    with cluster.operator.book("beta/q1", 30):
        job = SamplerV2(slow, {"max_execution_time": 2}).run([MEASURED], shots=10)
        with pytest.raises(runtime.RuntimeJobTimeoutError):
            job.result(timeout=2.2)
        assert job.status() == "QUEUED" and job.usage(partial=True) == 0
        assert [each.job_id() for each in service.jobs(pending=True, program_id="sampler")] == [job.job_id()]
    assert job.result() and 0 < job.usage() < 2


@pytest.mark.parametrize("books", [False, True])
def test_waiting_for_a_drained_agent_uses_none_of_a_jobs_time(service, slow, cluster, books):
    with service.client.book("beta/q1", 90) if books else nullcontext():
        job = SamplerV2(slow, {"max_execution_time": 7}).run([MEASURED] * 30, shots=100)
        eventually(job.circuits.batch.so_far)
        cluster.cli("cluster", "drain", "agent-2")
        try:
            time.sleep(7)
        finally:
            cluster.cli("cluster", "resume", "agent-2")
        assert len(job.result(60)) == 30 and 0 < job.usage() < 7


def test_nor_does_waiting_for_a_silent_one(slow, cluster):
    job = SamplerV2(slow, {"max_execution_time": 8}).run([MEASURED] * 60, shots=100)
    eventually(job.circuits.batch.so_far)
    with cluster.paused("agent-2"):
        time.sleep(5)
    assert len(job.result(60)) == 60 and 4 < job.usage() < 8
    (own := job.circuits.batch.session.job).wait(60)  # Until then, its record may lack the last outcomes.
    # The agent's statements of time are no results.
    assert [len(each.streamed) for each in own.commands() if not each.error] == [1] * 60


def test_a_sessions_usage_leaves_out_the_interruptions_of_its_script(scripts):
    job = scripts.run(INTERRUPTED).job
    for _ in range(2):
        time.sleep(4)
        ended = scripts.resume(job)
    whole, usage = map(float, ended.lines[-1].split())
    assert 1 <= usage < whole - 7, ended.stderr


def test_no_job_begins_after_its_sessions_max_time_and_cancelling_ends_the_rest(service, slow):
    with Batch(slow, max_time=1) as batch:
        first, late = (SamplerV2().run([MEASURED], shots=1300) for _ in range(2))
        assert late.status() == "QUEUED" or first.done()
        with pytest.raises(runtime.RuntimeJobFailureError, match="max_time is over"):
            late.result()
        assert first.status() == "DONE" and batch.status() == "Closed" and batch.usage() == first.usage()

    session = Session(slow)
    assert session.status() == "Pending"
    jobs = [SamplerV2(Session.from_id(session.session_id, service)).run([MEASURED], shots=50_000) for _ in range(2)]
    Session.from_id(session.session_id, service).cancel()
    for each in jobs:
        each.wait_for_final_state(30)
    assert [each.status() for each in jobs] == ["CANCELLED"] * 2

    alone = SamplerV2(slow).run([MEASURED], shots=50_000)
    own = alone.circuits.batch.session.id
    eventually(lambda: any(each["event"] == "spent" for each in logged(service.client, own, "session")))
    alone.cancel()
    assert alone.status() == "CANCELLED" and 0 < alone.usage() < 45
    for refused in alone.result, alone.cancel:
        with pytest.raises(runtime.RuntimeInvalidStateError):
            refused()


def test_jobs_are_found_again_only_by_those_who_may_read_them(service, cluster):
    backend, began = service.backend("alpha/q1"), datetime.now(UTC) - timedelta(seconds=5)
    with Batch(backend) as batch:
        tagged = EstimatorV2(options={"environment": {"job_tags": ["bell pair"]}}).run([(PAIR, "XX")])
        plain = SamplerV2().run([MEASURED])
        assert service.job(plain.job_id()).primitive_id == "sampler" and len(service.jobs()) == 2
    alone = SamplerV2(backend).run([MEASURED])
    assert alone.inputs["pubs"][0][0] is MEASURED
    (untimed := reprise.qiskit.Sampler(reprise.qiskit.get_backend(client=service.client)).run([MEASURED])).result()
    with pytest.raises(runtime.IBMRuntimeError, match="was not counted"):
        service.job(untimed.job_id()).usage()
    results = [each.result() for each in (alone, plain, tagged)]

    def ids(**filters):
        return [each.job_id() for each in service.jobs(**filters)]

    assert ids(created_after=began) == [each.job_id() for each in (alone, plain, tagged)]
    assert ids(job_tags=["bell pair"]) == ids(program_id="estimator") == ids(skip=2) == [tagged.job_id()]
    assert ids(session_id=batch.session_id, descending=False) == [tagged.job_id(), plain.job_id()]
    assert not ids(backend_name="aer/q0") and not ids(created_before=began)
    saved = json.loads(json.dumps(results, cls=runtime.RuntimeEncoder), cls=runtime.RuntimeDecoder)
    assert saved[0][0].data.meas == results[0][0].data.meas and saved[2][0].data.evs == results[2][0].data.evs

    with reprise.connect(cluster.config, user="guest") as guest:
        others = QiskitRuntimeService(client=guest)
        for missing in tagged.job_id(), "d1k3a9", "99999-1":
            with pytest.raises(runtime.RuntimeJobNotFound):
                others.job(missing)
        tagged.circuits.batch.session.job.share("guest", read_only=True)
        found = others.job(tagged.job_id())
        assert found.result()[0].data.evs == results[2][0].data.evs and not others.jobs()
        assert (found.usage(), found.tags, found.backend().name) == (tagged.usage(), ["bell pair"], "alpha/q1")


def test_a_project_pays_and_its_job_waits_while_the_quota_is_spent(client, user, admin):
    admin.set_quota(user, timedelta(seconds=1.5), members=[user])
    admin.tune("beta/q0", shot_s=0.001)
    service = QiskitRuntimeService(client=client, project=user)
    job = SamplerV2(service.backend("beta/q0")).run([MEASURED] * 4, shots=500)
    eventually(lambda: service.usage()["usage_consumed_seconds"] > 0.5 and job.status() == "QUEUED")
    assert job.usage(partial=True) <= 1.5 == service.usage()["usage_limit_seconds"]
    admin.set_quota(user, timedelta(seconds=100), members=[user])
    assert job.result(60) and 1.9 < job.usage() < 60


def test_the_wide_device_comes_back_with_its_agent(service, cluster):
    with cluster.killed("agent-3"):
        eventually(lambda: not service.backend("aer/q0").status().operational)
        assert service.least_busy().name != "aer/q0"
    backend = service.backend("aer/q0")
    assert SamplerV2(backend).run([transpile(MEASURED, backend)]).result()[0].data.meas.get_counts()["11"] > 1700


def test_a_script_resumes_and_reruns_to_the_same_twirls_times_and_results_past_the_horizon(
    scripts, service, cluster, tmp_path, monkeypatch
):
    gone = SamplerV2(service.backend("alpha/q0")).run([MEASURED])
    gone.circuits.batch.session.job.wait()
    first = scripts.run(SCRIPT)
    cluster.cli("horizon", "move", "now", "--yes")
    resumed = scripts.resume(first.job)
    assert resumed.state == "succeeded" and resumed.lines[:1] == first.lines, resumed.stderr
    assert resumed.lines[-1] == "['estimator', 'sampler'] 2"
    job = service.client.job(first.job)
    job.export(tmp_path / "evidence")
    monkeypatch.setenv("PATH", cluster.environment["PATH"])
    again = reprise.Evidence(tmp_path / "evidence", config=cluster.config_path).rerun()
    assert (again.differs, again.output.splitlines()) == (None, resumed.lines)

    assert [each.primitive_id for each in service.jobs()] == ["estimator", "sampler"]
    assert str(service.jobs()[1].usage()) in first.lines[0]
    with pytest.raises(QiskitError, match="expired"):
        service.job(gone.job_id()).result()


def test_a_script_on_a_runner_sees_only_its_own_jobs(scripts, service, cluster, monkeypatch):
    SamplerV2(service.backend("alpha/q0")).run([MEASURED]).result()
    monkeypatch.setenv("REPRISE_BINARY", str(cluster.binary))
    with Runner(cluster, "runner-1", "--env", f"default={sys.executable}"):
        job = service.client.submit(scripts.folder / scripts.write(SCRIPT), await_runner=True)
        assert job.wait(120).state == "succeeded", job.output("stderr")
    assert job.output().splitlines()[-1] == "['estimator', 'sampler'] 2"
