"""Sampler and Estimator, checked against Qiskit's exact ones."""

import numpy as np
import pytest
from qiskit import ClassicalRegister, QuantumCircuit, QuantumRegister
from qiskit.circuit import Parameter
from qiskit.exceptions import QiskitError
from qiskit.primitives import BackendEstimatorV2, StatevectorEstimator, StatevectorSampler
from qiskit.providers import JobError, JobStatus
from qiskit.quantum_info import SparsePauliOp
from qiskit_aer import AerSimulator

from reprise.qiskit import Estimator, Sampler, get_backend


@pytest.fixture
def backend(client, noiseless):
    return get_backend(client=client)


def provenance_of(job):
    made = job.circuits.batch.result()[0]
    return {"device": made.device, "settings": made.settings, "later_settings": [], "noisy": False}


def test_a_samplers_job_is_found_again(backend):
    registers = ClassicalRegister(2, "low"), ClassicalRegister(9, "high")
    circuit = QuantumCircuit(QuantumRegister(11), *registers, metadata={"run": 7})
    circuit.x([0, 2, 3, 10])
    circuit.rx(Parameter("a"), 5)
    circuit.measure(range(11), range(11))
    pubs = [(circuit, [[[0], [np.pi], [0]], [[np.pi], [np.pi], [0]]], 3), (circuit, [np.pi])]
    job = Sampler(backend).run(pubs, shots=5)
    exact = StatevectorSampler().run(pubs, shots=5).result()
    for result in job.result(60), Sampler(backend).retrieve_job(job.job_id()).result(60):
        for got, want in zip(result, exact, strict=True):
            assert (got.data.low, got.data.high) == (want.data.low, want.data.high)
            assert got.metadata == want.metadata | provenance_of(job)
    assert job.done()


def test_an_estimators_job_is_found_again(backend):
    circuit = QuantumCircuit(3, 2, metadata={"molecule": "none"})
    circuit.ry(Parameter("a"), 0)
    circuit.rx(0.9, 2)
    circuit.cx(0, 1)
    mixed = SparsePauliOp.from_list([("III", 0.5), ("IXX", -1), ("YIZ", 0.7), ("IZI", 0.3)])
    pubs = [(circuit, [[mixed], ["YII"], ["IYY"]], [[0.4], [2.0]]), (circuit, "III", [1.0], 0.1)]
    job = Estimator(backend).run(pubs, precision=0.01)
    result, again = job.result(60), Estimator(backend).retrieve_job(job.job_id()).result(60)
    (exact,) = StatevectorEstimator().run(pubs[:1]).result()
    assert result[0].data.evs == pytest.approx(exact.data.evs, abs=0.08)
    assert result[0].data.stds[1] == pytest.approx(np.cos(0.9) / 100, rel=0.1)
    assert (result[1].data.evs, result[1].data.stds) == (1, 0)
    assert np.array_equal(again[0].data.evs, result[0].data.evs)
    asked = {"target_precision": 0.01, "shots": 10_000, "circuit_metadata": {"molecule": "none"}}
    assert again[0].metadata == asked | provenance_of(job) | {"commands": {job.job_id(): [0, 1, 2]}}


def test_error_bars_are_the_real_spread(backend):
    circuit = QuantumCircuit(2)
    circuit.ry(1.2, 0)
    circuit.cx(0, 1)
    independent = SparsePauliOp(["XX", "YY", "XZ", "ZX", "ZI"], [1, -0.7, 0.8, 0.9, 1.1])
    correlated, opposed = SparsePauliOp(["ZI", "IZ"], [1, 1]), SparsePauliOp(["ZI", "IZ"], [1, -0.8])
    pub, repeats = (circuit, [independent, correlated, opposed]), 400
    results = Estimator(backend).run([pub] * repeats, precision=0.1).result(120)
    evs, stds = np.array([each.data.evs for each in results]), np.array([each.data.stds for each in results])
    # Each margin is five standard errors of its statistic.
    assert evs.std(axis=0, ddof=1) == pytest.approx(stds.mean(axis=0), rel=5 / np.sqrt(2 * repeats))
    covered = abs(evs - StatevectorEstimator().run([pub]).result()[0].data.evs) <= stds
    assert covered.mean(axis=0) == pytest.approx(0.68, abs=5 * np.sqrt(0.68 * 0.32 / repeats))


def test_a_primitives_failures_are_named(backend):
    good, wide = QuantumCircuit(1), QuantumCircuit(30, name="wide")
    wide.h(range(30))
    for circuit in good, wide:
        circuit.measure_all()
    job = Sampler(backend).run([good, wide], shots=2)
    with pytest.raises(QiskitError, match=r"wide.* failed"):
        job.result(60)
    assert (job.status(), job.circuits.result().get_counts(0)) == (JobStatus.ERROR, {"0": 2})
    with pytest.raises(JobError, match="not a primitive's"):
        Sampler(backend).retrieve_job(backend.run(good).job_id()).result(60)


def test_shots_that_all_agree_have_an_error_bar(backend):
    (result,) = Estimator(backend).run([(QuantumCircuit(2), {"ZI": 3, "IZ": 0.5}, [], 0.25)]).result(60)
    assert result.metadata["shots"] == 16 and result.data.stds >= 2 * 3 / 16


def test_final_measurements_collapse_the_state_as_in_qiskits_own_estimator_and_are_warned_of(backend):
    pair = QuantumCircuit(2)
    pair.h(0)
    pair.cx(0, 1)
    pubs = [(pair.measure_all(inplace=False), ["XX", "ZZ", "ZI"])]
    with pytest.warns(UserWarning, match="ends with measurements"):
        (ours,) = Estimator(backend).run(pubs, precision=0.01).result(60)
    (theirs,) = BackendEstimatorV2(backend=AerSimulator()).run(pubs, precision=0.01).result()
    assert ours.data.evs == pytest.approx(theirs.data.evs, abs=0.08)
