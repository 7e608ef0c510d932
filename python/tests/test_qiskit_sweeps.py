"""The primitives send a circuit once for all its points, and may spread them over devices."""

import numpy as np
import pytest
from cluster import eventually
from qiskit import QuantumCircuit
from qiskit.circuit import Parameter, ParameterVector
from qiskit.circuit.library import PauliEvolutionGate, RYGate
from qiskit.exceptions import QiskitError
from qiskit.primitives import StatevectorEstimator
from qiskit.providers import JobError
from qiskit.quantum_info import SparsePauliOp
from test_qiskit_primitives import backend  # noqa: F401
from test_sweeps import slow  # noqa: F401

from reprise.qiskit import Estimator, Sampler, get_backend

# ruff: noqa: F811

SPELL = QuantumCircuit(8)
for qubit, angle in enumerate(ParameterVector("bit", 8)):
    SPELL.rx(np.pi * angle, qubit)
MEASURED = SPELL.measure_all(inplace=False)


def bits_of(numbers):
    return np.asarray(numbers)[..., None] >> np.arange(8) & 1


def programs_of(job) -> set[str]:
    job.circuits.batch.session.job.wait(60)
    return {each.request["program"] for each in job.circuits.batch.session.job.commands()}


@pytest.mark.filterwarnings("ignore::scipy.sparse.SparseEfficiencyWarning")
def test_every_kind_of_angle_is_swept_in_one_text(backend):
    a, b, pi = Parameter("a"), Parameter("θ[0] + 1"), Parameter("pi")
    inner = QuantumCircuit(2, global_phase=a)
    inner.rzx(a - (b + pi), 0, 1)
    inner.ry(-(a + 0.3) / 7, 1)
    circuit = QuantumCircuit(3, global_phase=Parameter("unused"))
    circuit.h(range(3))
    for n, angle in enumerate([a * b, a / (b * pi), (a + b) ** 2, 2**-a, b.sin(), (a - 1).abs(), (b - 1).sign(), -pi]):
        circuit.u(angle, 0.4, 2 * (a + b), n % 3)
    circuit.append(inner.to_gate().control(1), [2, 0, 1])
    circuit.append(RYGate(b).control(1, ctrl_state=0), [1, 2])
    circuit.append(PauliEvolutionGate(SparsePauliOp(["XXI", "IIZ"], [0.7, -1]), pi), range(3))
    observables = [[SparsePauliOp(["ZZI", "IIZ"], [1, -0.5])], ["IZZ"], ["XYX"]]
    pub = (circuit, observables, np.random.default_rng(1).uniform(0.3, 2, (12, 4)))
    job = Estimator(backend).run([pub], precision=0.01)
    got, want = job.result(60)[0].data, StatevectorEstimator().run([pub]).result()[0].data
    assert (abs(got.evs - want.evs) < 5.5 * got.stds).all() and got.stds.max() < 0.016
    assert len(programs_of(job)) == 2


def test_observables_are_paired_with_their_own_points(backend):
    numbers, qubits = np.arange(24).reshape(2, 1, 12) * 7, np.arange(36).reshape(3, 12) % 5
    observables = [[{"I" * (7 - qubit) + "Z" + "I" * qubit: qubit + 1.0} for qubit in row] for row in qubits]
    (result,) = Estimator(backend).run([(SPELL, observables, bits_of(numbers))], precision=0.5).result(60)
    assert np.array_equal(result.data.evs, (1 - 2 * (numbers >> qubits & 1)) * (qubits + 1))


def test_a_spread_run_names_each_rows_device(backend, admin):
    numbers = np.arange(6000).reshape(3, -1) % 251
    admin.tune("beta/q1", readout_error=1)  # Its rows can be told by their bits.
    names = ["alpha/q0", "beta/q1"]
    sampler, estimator = Sampler(backend, devices=names), Estimator(backend, devices=names)
    job = sampler.run([(MEASURED, bits_of(numbers), 2), (MEASURED, bits_of(9), 30_001)])
    for many, long in job.result(60), Sampler(backend).retrieve_job(job.job_id()).result(60):
        flipped = many.metadata["devices"] == "beta/q1"
        assert flipped.sum() == 3000 and (many.data.meas.array == (numbers ^ 255 * flipped)[..., None, None]).all()
        spans = {device: long.data.meas.array[place][shots] for place, shots, device in long.metadata["spans"]}
        assert [set(spans[name].flat) for name in names] == [{9}, {9 ^ 255}] and sum(map(len, spans.values())) == 30_001
    (result,) = estimator.run([(SPELL, "IIIIIIIZ", bits_of(range(5)))], precision=0.5).result(60)
    assert np.array_equal(result.data.evs < 0, np.arange(5) % 2 ^ (result.metadata["devices"] == "beta/q1"))
    assert job.done()
    with pytest.raises(JobError, match="not the whole id"):
        sampler.retrieve_job(job.shares[0].job_id()).result(60)


def test_a_cancelled_run_keeps_its_finished_rows_on_every_device(backend, slow):
    job = Sampler(backend, devices=9).run([(MEASURED, bits_of(np.arange(4096) % 256), 100)])
    eventually(lambda: all(share.batch.rows_so_far() for share in job.shares))
    job.cancel()
    eventually(job.cancelled)
    results = [share.result(60) for share in job.shares]
    assert [each.get_counts(0) for each in results] == [{"00000000": 100}] * 4
    assert len({each.device for each in results}) == 4 and not any(each.success for each in results)


def test_bad_sweeps_are_refused_before_any_job(backend, client):
    inverse = QuantumCircuit(1)
    inverse.rx(1 / Parameter("a"), 0)
    for problem, mistake in {
        "an angle is inf at point 1": lambda: Estimator(backend).run([(inverse, "Z", [[1], [0]])]),
        r"bit\[0\] is nan at point 1 of pub 0": lambda: Sampler(backend).run([(MEASURED, [[0] * 8, [np.nan] * 8])]),
        "over the limit of 2,500,000": lambda: Estimator(backend).run([(SPELL, "Z" * 8, np.zeros((10**6, 8)))]),
        "devices is 0": lambda: Sampler(backend, devices=0),
        "no device 'alpha/a0'": lambda: Sampler(backend, devices=["alpha/a0"]),
        "has one device": lambda: Sampler(get_backend("alpha/q0", client=client), devices=2),
    }.items():
        with pytest.raises(QiskitError, match=problem):
            mistake()
    assert not list(client.jobs())
