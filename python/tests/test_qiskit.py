"""The Qiskit backend, checked against Qiskit's own simulators where they can run the circuit."""

import copy
import dataclasses
import pickle
from collections import Counter

import numpy as np
import pytest
from cluster import eventually, granted
from qiskit import ClassicalRegister, QuantumCircuit, QuantumRegister, qasm3, transpile
from qiskit.circuit import Clbit, Parameter
from qiskit.circuit.library import PermutationGate, get_standard_gate_name_mapping
from qiskit.circuit.random import random_circuit
from qiskit.exceptions import QiskitError
from qiskit.primitives import BackendEstimatorV2, BackendSamplerV2, StatevectorEstimator
from qiskit.providers import JobError, JobStatus, JobTimeoutError
from qiskit.providers.basic_provider import BasicSimulator
from qiskit.providers.exceptions import QiskitBackendNotFoundError
from qiskit.quantum_info import SparsePauliOp, Statevector, random_unitary
from scipy.optimize import minimize

import reprise
from reprise.qiskit import Estimator, Sampler, get_backend


@pytest.fixture
def backend(client, noiseless):
    return get_backend(client=client)


def lopsided(*bits):
    """A circuit whose five bits read 01011, which no reversal of bits or registers preserves."""
    circuit = QuantumCircuit(QuantumRegister(5), *bits)
    circuit.x([0, 1, 3])
    circuit.measure(range(5), range(5))
    return circuit


def test_bit_order_is_the_same_on_every_path(backend, client):
    circuit = lopsided(ClassicalRegister(3, "low"), ClassicalRegister(2, "high"))
    counts, memory = {"01 011": 8}, ["01 011"] * 8
    assert BasicSimulator().run(circuit, shots=8).result().get_counts() == counts

    with backend.session() as held:
        for runner in (backend, held):
            assert runner.run(circuit, shots=8).result().get_counts() == counts
            job = runner.run([circuit, transpile(circuit, runner)], shots=8, memory=True)
            for result in (job.result(), backend.retrieve_job(job.job_id()).result()):
                assert result.get_counts() == [counts, counts]
                assert result.get_memory(1) == memory
            for pub in BackendSamplerV2(backend=runner).run([circuit, circuit], shots=8).result():
                assert (pub.data.low.get_counts(), pub.data.high.get_counts()) == ({"011": 8}, {"01": 8})
        bare = circuit.remove_final_measurements(inplace=False)
        (pub,) = BackendEstimatorV2(backend=held).run([(bare, ["IIIIZ", "IIIZI", "IIZII", "IZIII", "ZIIII"])]).result()
        assert list(pub.data.evs) == [-1, -1, 1, -1, 1]

        text = qasm3.dumps(circuit)
        assert held.held.run(text, shots=8).counts == counts
        assert [outcome.shots for outcome in held.held.submit([text] * 2, shots=8, stream=True).result()] == [
            memory
        ] * 2

    source = """
def work(text):
    return run(book("quantum", 5.0), text, shots = 8).value["counts"]

def main(args):
    spawn(work, args["text"], domain = "quantum", watch = True)
    return recv(kind = "exit").value
"""
    assert client.submit(source=source, args={"text": text}).result(60) == counts


def test_bit_order_follows_the_circuit_however_its_registers_lie(backend):
    bits = [Clbit() for _ in range(5)]
    circuits = [
        lopsided(ClassicalRegister(2), [Clbit(), Clbit(), Clbit()]),
        lopsided(bits, ClassicalRegister(bits=bits[::-1])),
        lopsided(bits, ClassicalRegister(bits=bits[:3]), ClassicalRegister(bits=bits[2:])),
        lopsided(ClassicalRegister(2, "größe"), ClassicalRegister(3, "measure")),
    ]
    result = backend.run(circuits, shots=4, memory=True).result()
    assert [result.data(n) for n in range(4)] == [{"counts": {"0xb": 4}, "memory": ["0xb"] * 4}] * 4


def assert_samples_match(backend, circuits, run_as):
    measured = [run_as(circuit.measure_all(inplace=False)) for circuit in circuits]
    result = backend.run(measured, shots=20_000).result()
    for n, circuit in enumerate(circuits):
        exact, counts = Statevector(circuit).probabilities_dict(), result.get_counts(n)
        assert max(abs(counts.get(bits, 0) / 20_000 - exact.get(bits, 0)) for bits in {*exact, *counts}) < 0.025, (
            circuit
        )


def test_every_gate_of_the_target_does_what_qiskit_means(backend):
    random, circuits = np.random.default_rng(1), []
    for name, gate in get_standard_gate_name_mapping().items():
        if name in backend.target and name not in ("measure", "reset", "delay"):
            circuit = QuantumCircuit(gate.num_qubits)
            for stage in range(2):
                for qubit in range(gate.num_qubits):
                    circuit.u(*random.uniform(0.5, 2.5, 3), qubit)
                if stage == 0:
                    circuit.append(gate.base_class(*random.uniform(1, 2, len(gate.params))), circuit.qubits)
            circuits.append(circuit)
    assert len(circuits) > 40
    assert_samples_match(backend, circuits, lambda circuit: circuit)


def test_transpiled_circuits_do_what_they_did(backend):
    circuits = [random_circuit(4, 6, seed=seed) for seed in range(6)]
    circuits[0].unitary(random_unitary(4, seed=1), [2, 0])
    circuits[1].prepare_state([0.6, 0.8], 3)
    assert_samples_match(backend, circuits, lambda circuit: transpile(circuit, backend))


def test_control_flow(backend):
    circuit = QuantumCircuit(3, 3)
    circuit.x(0)
    circuit.measure(0, 0)
    with circuit.if_test((circuit.clbits[0], 1)), circuit.for_loop(range(2, 0, -1)):
        circuit.rx(np.pi / 2, 1)
    circuit.reset(0)
    circuit.measure([1, 0], [1, 2])
    result = backend.run([circuit, transpile(circuit, backend)], shots=20).result()
    assert result.get_counts() == [{"011": 20}] * 2


def test_one_circuit_of_ten_fails_and_nine_stay_readable(backend):
    good, too_wide = lopsided(ClassicalRegister(5)), QuantumCircuit(30, name="wide")
    too_wide.h(range(30))
    too_wide.measure_all()
    job = backend.run([good] * 6 + [too_wide] + [good] * 3, shots=5)
    result = job.result()
    assert (result.success, job.status()) == (False, JobStatus.DONE)
    assert [result.get_counts(n) for n in range(10) if n != 6] == [{"01011": 5}] * 9
    assert "wide" in repr(result)
    assert len(result.to_dict()["results"]) == 10
    with pytest.raises(QiskitError, match=r"wide.* failed"):
        result.get_counts(6)
    with pytest.raises(QiskitError, match=r"wide.* failed"):
        BackendSamplerV2(backend=backend).run([good, too_wide]).result()


def test_the_sampler_sweeps_parameters(backend):
    circuit = QuantumCircuit(1)
    circuit.rx(Parameter("θ"), 0)
    circuit.measure_all()
    (pub,) = BackendSamplerV2(backend=backend).run([(circuit, [[0], [np.pi], [np.pi / 2]])], shots=400).result()
    assert (pub.data.meas.get_counts(0), pub.data.meas.get_counts(1)) == ({"0": 400}, {"1": 400})
    halves = pub.data.meas.get_bitstrings(2)
    assert 140 < Counter(halves)["1"] < 260
    assert halves not in (sorted(halves), sorted(halves, reverse=True))


def test_a_scipy_vqe_runs_in_one_reservation(backend):
    terms = [("II", -1.052373), ("IZ", 0.397937), ("ZI", -0.397937), ("ZZ", -0.011280), ("XX", 0.180931)]
    hamiltonian, ansatz = SparsePauliOp.from_list(terms), QuantumCircuit(2)
    ansatz.ry(Parameter("a"), 0)
    ansatz.ry(Parameter("b"), 1)
    ansatz.cx(1, 0)
    with backend.session() as held:
        estimator = BackendEstimatorV2(backend=held, options={"default_precision": 0.004})

        def energy(angles, estimator=estimator):
            return float(estimator.run([(ansatz, hamiltonian, angles)]).result()[0].data.evs)

        best = minimize(energy, [2.0, 1.0], method="COBYLA", tol=0.02)
    assert energy(best.x, StatevectorEstimator()) == pytest.approx(min(np.linalg.eigvalsh(hamiltonian)), abs=0.03)
    assert len(granted(held.held.job)) == 1
    assert held.held.job.replay().identical


def test_a_job_is_queued_and_can_be_cancelled(cluster, client):
    with cluster.operator.book("beta/q0", 600):
        job = get_backend("beta/q0", client=client).run(lopsided(ClassicalRegister(5)))
        eventually(lambda: job.status() == JobStatus.QUEUED)
        with pytest.raises(JobTimeoutError, match="in the queue"):
            job.result(timeout=0.05)
        job.cancel()
        eventually(lambda: job.status() == JobStatus.CANCELLED)


def test_a_run_outside_a_session_leaves_nothing_behind(backend, client):
    job = copy.deepcopy(backend).run(lopsided(ClassicalRegister(5)))
    assert job.batch.session.job.result(60) == {"rule": "closed"}
    assert job.result().success
    assert client.reservations(job=job.batch.session.id) == []


def test_mistakes_are_named(backend):
    circuit = QuantumCircuit(1, 1)
    with pytest.raises(TypeError, match="shot is not an option"):
        backend.run(circuit, shot=1)
    with pytest.raises(ValueError, match="cannot be seeded"):
        backend.run(circuit, seed_simulator=1)
    circuit.rx(Parameter("θ"), 0)
    with pytest.raises(ValueError, match=r"unbound parameters \(θ\)"):
        backend.run(circuit)


@pytest.mark.parametrize("method", ["alap", "asap"])
@pytest.mark.parametrize("register", ["q", "data"])
def test_circuits_are_scheduled_and_keep_their_width(backend, method, register):
    circuit = QuantumCircuit(QuantumRegister(4, register))
    circuit.x([0, 3])
    circuit.cx(0, 1)
    circuit.delay(1, 1, "us")
    circuit.ccx(0, 1, 2)
    circuit.measure_all()
    scheduled = transpile(circuit, backend, scheduling_method=method)
    assert scheduled.num_qubits == transpile(circuit, backend).num_qubits == 4
    on_last = [each.name for each in scheduled.data if each.qubits == (scheduled.qubits[3],)]
    assert on_last == (["delay", "x", "measure"] if method == "alap" else ["x", "delay", "measure"])
    assert max(scheduled.op_start_times) == 32 + 64 + 1000 + 128
    assert backend.run(scheduled, shots=5).result().get_counts() == {"1111": 5}


def test_errors_are_qiskits_and_the_packages_too(backend, cluster, client, tmp_path, monkeypatch):
    circuit = lopsided(ClassicalRegister(5))
    with backend.session() as held:
        pass
    monkeypatch.setenv("REPRISE_CONFIG", str(tmp_path / "none.json"))
    nowhere = dataclasses.replace(cluster.config, endpoints=cluster.config.endpoints[:1], token="wrong")
    for call, theirs, ours in [
        (lambda: get_backend("alpha/q9", client=client), QiskitBackendNotFoundError, reprise.NotFound),
        (get_backend, QiskitError, reprise.ConfigError),
        (lambda: get_backend(client=reprise.connect(nowhere)), QiskitError, reprise.ApiError),
        (lambda: backend.retrieve_job("99999999-1"), JobError, reprise.NotFound),
        (lambda: Sampler(backend).retrieve_job("nonsense"), QiskitError, Exception),
        (lambda: backend.run(circuit, shots=0), QiskitError, ValueError),
        (lambda: backend.run([]), QiskitError, ValueError),
        (lambda: held.run(circuit), JobError, reprise.RepriseError),
        (lambda: Estimator(backend).run([(QuantumCircuit(1), "Z")], precision=0), QiskitError, ValueError),
    ]:
        with pytest.raises(theirs) as caught:
            call()
        assert isinstance(caught.value, ours) and str(caught.value)
        assert str(pickle.loads(pickle.dumps(caught.value))) == str(caught.value)


def test_a_device_whose_agent_is_gone_can_still_be_transpiled_for(cluster, client):
    with cluster.killed("agent-2"), pytest.warns(UserWarning, match="beta/q0 cannot be described"):
        assert "ccx" in get_backend("beta/q0", client=client).target


def test_a_gate_that_is_given_by_an_array_is_refused_with_advice(client):
    circuit = QuantumCircuit(3)
    circuit.append(PermutationGate([1, 2, 0]), [0, 1, 2])
    with pytest.raises(QiskitError, match="transpile it first"):
        get_backend(client=client).run(circuit.measure_all(inplace=False))


def test_a_retrieved_result_is_named_after_the_device_that_ran_it(client):
    job = get_backend("alpha/q0", client=client).run(QuantumCircuit(1).measure_all(inplace=False))
    for device, name in ("alpha/q0", "alpha/q0"), ("beta/q1", "alpha/q0"), ("quantum", "quantum"):
        found = get_backend(device, client=client).retrieve_job(job.job_id())
        assert found.result(60).backend_name == f"reprise:{name}"
