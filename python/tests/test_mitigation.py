"""The Estimator's options, checked against Qiskit's exact simulators, NumPy and SciPy.

A device cannot be seeded, so bounds on its results are ten standard errors wide. Finer statistics use a seeded model.
"""

import pickle
import re

import numpy as np
import pytest
from qiskit import QuantumCircuit
from qiskit.circuit import Parameter
from qiskit.circuit.library import PauliEvolutionGate
from qiskit.exceptions import QiskitError
from qiskit.primitives.containers.estimator_pub import EstimatorPub
from qiskit.quantum_info import Operator, SparsePauliOp, random_unitary
from scipy.optimize import curve_fit

import reprise
from reprise.qiskit import Estimator, EstimatorOptions, Sampler, get_backend
from reprise.qiskit.calibration import Calibration
from reprise.qiskit.estimates import Estimates
from reprise.qiskit.extrapolation import fitted
from reprise.qiskit.folding import folded
from reprise.qiskit.measuring import Planner
from reprise.qiskit.target import GATES
from reprise.qiskit.template import Slots
from reprise.qiskit.twirling import Twirl

pytestmark = pytest.mark.filterwarnings("error::UserWarning", "ignore::scipy.sparse.SparseEfficiencyWarning")

PAIR = QuantumCircuit(2)
PAIR.ry(Parameter("a"), 0)
PAIR.cx([0, 0, 0], [1, 1, 1])
ENERGY = SparsePauliOp(["II", "ZZ", "IZ", "XX"], [3, 1, 0.8, 0.5])
ANGLES = np.array([[0.7], [0.9]])
EXACT = 4 + 0.8 * np.cos(ANGLES[:, 0]) + 0.5 * np.sin(ANGLES[:, 0])


@pytest.fixture
def noisy(client, admin, noiseless):
    admin.tune("alpha/q0", readout_error=0.06, two_qubit_error=0.03)
    return get_backend("alpha/q0", client=client)


def agrees(data, exact, widest):
    return (abs(data.evs - exact) <= 10 * data.stds + 1e-9).all() and data.stds.max() < widest


def parity(outcome, qubits):
    """The mean of a product of Zs over a command's raw counts."""
    signs, label = [], outcome.label
    for n, row in enumerate(outcome.rows):
        for bits, count in row.counts.items():
            signs += [(-1) ** sum(int(bits[-1 - q]) + int(label["flips"][q][n]) for q in qubits)] * count
    return np.mean(signs)


def test_each_level_removes_its_bias_and_can_be_undone_later(noisy, cluster, client, user):
    estimator = Estimator(mode=noisy, options={"default_shots": 200_000, "environment": {"job_tags": ["fig3"]}})
    estimator.options.resilience_level = 2
    job = estimator.run([(PAIR, ENERGY, ANGLES)])
    result = job.result(120)
    gates, a = (1 - 0.03 * 16 / 15) ** 3, ANGLES[:, 0]
    raw = 3 + gates * (0.88**2 * (1 + 0.5 * np.sin(a)) + 0.88 * 0.8 * np.cos(a))
    assert agrees(result[0].data, EXACT, 0.012) and result[0].data.evs_extrapolated.shape == (2, 2, 4)
    assert result[0].metadata["resilience"]["zne"]["extrapolator"].tolist() == ["exponential"] * 2
    assert result[0].metadata["commands"] == {job.job_id(): [1, 2, 3, 4, 5, 6]}
    calibration = result[0].metadata["calibration"]["devices"]["alpha/q0"]
    assert calibration["commands"] == {job.job_id(): [0]} and calibration["settings"]["readout_error"] == 0.06
    assert calibration["readout_errors"] == pytest.approx({0: 0.06, 1: 0.06}, abs=0.006)

    with reprise.connect(cluster.config, user=user) as other:
        found = Estimator(get_backend(client=other)).retrieve_job(result.metadata["job_id"]).result(60)
    pickled = pickle.dumps(found)
    assert cluster.config.token.encode() not in pickled
    later = pickle.loads(pickled)
    assert agrees(later.reanalyse(zne_mitigation=False)[0].data, 3 + gates * (EXACT - 3), 0.01)
    bare = later.reanalyse(resilience_level=0)
    assert agrees(bare[0].data, raw, 0.006)
    assert np.array_equal(bare.reanalyse(resilience_level=2)[0].data.evs, result[0].data.evs)
    line = np.polyfit([1, 3], result[0].data.evs_noise_factors[:, :2].T, 1)
    assert later.reanalyse(extrapolator="linear", noise_factors=[1, 3])[0].data.evs == pytest.approx(line[1])
    with pytest.raises(QiskitError, match=r"no shots at the noise factors \[2.0\]"):
        later.reanalyse(noise_factors=[1, 2])
    assert [each.tags for each in client.jobs()] == [{"fig3": ""}]


def test_an_estimate_follows_from_its_raw_commands(noisy):
    result = Estimator(noisy, {"resilience_level": 2}).run([(PAIR, {"ZZ": 1, "IZ": -2, "II": 5}, [0.4])]).result(60)
    calibration, *amplified = result.outcomes
    total = 5
    for weight, qubits in (1, [0, 1]), (-2, [0]):
        corrected = [parity(each, qubits) / parity(calibration, qubits) for each in amplified]
        total += weight * curve_fit(lambda x, a, b: a * np.exp(b * x), [1, 3, 5], corrected, [1, -0.1])[0][0]
    assert result[0].data.evs == pytest.approx(total, abs=1e-4)


def test_a_calibration_is_reused_only_where_it_belongs(noisy, admin, client):
    pub = (PAIR, "ZZ", [0.0], 0.005)
    first = Estimator(noisy, {"resilience_level": 1}).run([pub])
    reusing = Estimator(noisy, calibration=first.job_id())
    job = reusing.run([pub])
    result = Estimator(noisy).retrieve_job(job.job_id()).result(60)
    assert len(result.outcomes) == 1 and result[0].metadata["calibration"]["job_id"] == first.job_id()
    assert agrees(result[0].data, 0.968**3, 0.015) and result[0].data.evs == job.result(60)[0].data.evs
    with pytest.raises(QiskitError, match=r"no readout calibration for qubits \[2\]"):
        reusing.run([(QuantumCircuit(3), "ZZZ")])
    with pytest.raises(QiskitError, match="on beta/q0; it calibrated alpha/q0"):
        Estimator(get_backend("beta/q0", client=client), calibration=first.job_id()).run([pub])

    admin.tune("alpha/q0", readout_error=0)
    perfect = Estimator(noisy, {"resilience_level": 1}).run([pub]).result(60)
    with pytest.warns(UserWarning, match="settings of alpha/q0 changed"):
        swapped = result.reanalyse(calibration=perfect)
    assert swapped[0].data.evs == result.reanalyse(measure_mitigation=False)[0].data.evs
    with pytest.raises(QiskitError, match="only in a run with measure_mitigation"):
        Estimator(noisy).run([pub]).reanalyse(60, calibration=perfect)


def test_each_device_of_a_spread_run_has_its_own_calibration(client, admin, noiseless):
    admin.tune("beta/q1", readout_error=1)
    estimator = Estimator(get_backend(client=client), {"resilience_level": 2}, devices=["alpha/q0", "beta/q1"])
    turns = np.array([0, 1, 1, 0, 1])
    (result,) = estimator.run([(PAIR, [["IZ"], ["ZZ"]], np.pi * turns[:, None])], precision=0.05).result(60)
    assert result.data.evs == pytest.approx(np.array([1 - 2 * turns, [1] * 5]))
    assert result.metadata["devices"][0].tolist() == ["alpha/q0"] * 3 + ["beta/q1"] * 2


def test_twirled_and_folded_circuits_undo_themselves_exactly(client, noiseless):
    random, a = np.random.default_rng(5), Parameter("a")
    half = QuantumCircuit(4)
    for gate in (each for each in GATES.values() if each.num_qubits > 1):
        half.u(*random.uniform(0, 3, 3), random.integers(4))
        angles = [a * random.normal() + random.normal() for _ in gate.params]
        half.append(gate.base_class(*angles), random.permutation(4)[: gate.num_qubits].tolist())
    half.unitary(random_unitary(4, seed=1), [3, 1])
    half.append(PauliEvolutionGate(SparsePauliOp("XYZ"), a * a), [0, 2, 1])
    mirror = QuantumCircuit(4, 1).compose(half).compose(half.assign_parameters([0.6]).inverse())
    mirror.x(0)
    mirror.h(1)
    mirror.sx(2)
    branching = mirror.copy()
    branching.measure(0, 0)
    with branching.if_test((0, 1)):
        branching.rx(a * np.pi / 0.6, 3)
    options = {"resilience_level": 2, "default_shots": 256, "resilience": {"zne": {"noise_factors": [1, 2.2]}}}
    pubs = [(each, ["IIIZ", "IIXI", "IYII", "ZIII"], [0.6]) for each in (mirror, branching)]
    swept, bound = Estimator(get_backend(client=client), options).run(pubs).result(120)
    assert swept.data.evs_noise_factors.T.tolist() == [[-1, 1, -1, 1]] * 2
    assert bound.data.evs_noise_factors.T.tolist() == [[-1, 1, -1, -1]] * 2


def test_a_twirl_turns_a_coherent_error_into_its_pauli_average():
    circuit, slots, twirl = QuantumCircuit(2), Slots(), Twirl(400, 0, True, np.random.default_rng(1))
    circuit.ecr(0, 1)
    twirled = twirl.around_gates(circuit, slots)
    error, ideal = random_unitary(4, seed=2), Operator(circuit)
    twirled.data.insert(3, twirled.data[2].replace(operation=error.to_instruction()))
    rows, total = {tuple(each) for each in np.transpose(list(twirl.columns.values()))}, 0
    for row in (dict(zip(twirl.columns, each, strict=True)) for each in rows):
        angles = {slot: sum(row[name] for name in text.split(" + ")) for text, slot in slots.items()}
        left = SparsePauliOp.from_operator(Operator(twirled.assign_parameters(angles)) @ ideal.adjoint()).sort().coeffs
        total += np.outer(left, left.conj()) / 16
    assert total == pytest.approx(np.diag(abs(SparsePauliOp.from_operator(error).sort().coeffs) ** 2))


def test_folding_says_which_factor_it_reached():
    circuit = QuantumCircuit(2)
    circuit.cx(0, 1)
    circuit.cy(0, 1)
    circuit.cz(0, 1)
    for amplifier, counts in ("gate_folding_front", [5, 3, 3]), ("gate_folding_back", [3, 3, 5]):
        longer, reached = folded(circuit, 3.5, amplifier, np.random.default_rng(1))
        assert [longer.count_ops()[name] for name in ("cx", "cy", "cz")] == counts and reached == pytest.approx(11 / 3)


@pytest.mark.parametrize("name", ["exponential", "linear", "polynomial_degree_3", "fallback"])
def test_a_fits_slopes_are_its_derivatives(name):
    factors, at = np.array([3, 1, 1.5, 5, 7]), np.array([0, 2.0])
    values = -0.8 * np.exp(-0.3 * factors) + np.random.default_rng(1).normal(0, 0.02, 5)
    fit, nudged = (fitted(name, factors, each, 0 * each, at) for each in (values, values + 1e-5 * np.eye(5)))
    assert pytest.approx(fit.slopes, abs=0.02) == (nudged.values - fit.values).T / 1e-5


@pytest.mark.parametrize("factors", [(1, 1.1), (1, 1.2, 1.4), (1, 1.5, 2)])
@pytest.mark.parametrize("size", [0.08, 0.12, 0.2, 0.3, 0.5, 0.9])
def test_close_noise_factors_do_not_inflate_a_term(factors, size):
    factors, at, error = np.array(factors), np.zeros(1), 1 / 64
    values = size * np.exp(-0.15 * factors) + np.random.default_rng(1).normal(0, error, (20_000, len(factors)))
    curve, line = (fitted(name, factors, values, 0 * values + error, at).values for name in ("exponential", "linear"))
    found = np.where(np.isfinite(curve), curve, line)
    assert abs(found.mean() - size) < 0.25 * line.std()


def modelled(command, random, values):
    """Two qubits are both 1 with a chance that decays to a half. A 1 is misread often, and both qubits together."""
    signal, rows = values * 0.95 ** command.program.count("cx ") if "cx " in command.program else 1, []
    for flips in np.array([list(each) for each in command.label["flips"]], int).T:
        true = (random.random((command.shots, 1)) < (1 - signal) / 2) ^ flips
        read = true & (random.random((command.shots, 1)) > 0.2)
        counts = {f"{n:02b}": int(count) for n, count in enumerate(np.bincount(read @ [1, 2])) if count}
        rows.append(reprise.Outcome({"counts": counts}, None, "model", False, None, []))
    return reprise.Outcome(None, None, "model", False, command.label | {"source": ("1-1", 0)}, [], rows=rows)


def estimated_by_model(level, seed, value=0.7, **options):
    planner, random = (
        Planner(EstimatorOptions(resilience_level=level, seed_estimator=seed, **options)),
        np.random.default_rng([seed, 1]),
    )
    plan, commands = planner.plan(0, EstimatorPub.coerce((PAIR, {"ZZ": 0.3, "IZ": 1, "ZI": 1}, [0]), 0.025))
    calibration = Calibration("1-1", [modelled(each, random, 1) for each in planner.calibrations()])
    outcomes = [modelled(each, random, value) for each in commands]
    return Estimates(plan | {"shape": []}, outcomes, planner.mitigation, calibration).result(by_row=False)


@pytest.mark.parametrize(("level", "decay"), [(1, 0.95**3), (2, 1)])
def test_error_bars_are_the_real_spread_under_biased_and_correlated_readout(level, decay):
    runs = [estimated_by_model(level, seed, twirling={"enable_gates": False}).data for seed in range(200)]
    evs, stds = np.array([[each.evs, each.stds] for each in runs]).T
    assert evs.mean() == pytest.approx(0.3 + 1.4 * decay, abs=4 * evs.std() / np.sqrt(len(runs)))
    assert evs.std() == pytest.approx(stds.mean(), rel=0.2)


def test_a_term_near_zero_gets_a_line_and_a_warning():
    with pytest.warns(UserWarning, match="too near zero for the exponential fit"):
        result = estimated_by_model(2, 1, value=0, resilience={"zne": {"extrapolator": "exponential"}})
    assert abs(result.data.evs - 0.3) < 3 * result.data.stds < 0.6
    assert result.metadata["resilience"]["zne"]["extrapolator"] == "multiple"


def test_options_that_cannot_be_honoured_are_refused_before_any_job(client):
    backend, pub = get_backend(client=client), (PAIR, "ZZ", [0])

    def zne(**options):
        return {"resilience": {"zne_mitigation": True, "zne": options}}

    for problem, options in {
        "resilience_level cannot be 3": {"resilience_level": 3},
        "no option 'resilience_levl'": {"resilience_levl": 1},
        "default_shots cannot be 0.5": {"default_shots": 0.5},
        "sequence_type cannot be 'UR6'": {"dynamical_decoupling": {"sequence_type": "UR6"}},
        "pec_mitigation cannot be True": {"resilience": {"pec_mitigation": True}},
        "amplifier cannot be 'pea'": zne(amplifier="pea"),
        "extrapolator cannot be 'double_exponential'": zne(extrapolator="double_exponential"),
        "noise_factors cannot be (0.5, 1)": zne(noise_factors=[0.5, 1]),
        "needs 4 noise_factors": zne(extrapolator="polynomial_degree_3"),
        "come to [1.0, 1.0]": zne(noise_factors=[1, 1.1]),
        "over 500,000 gates": zne(noise_factors=[1, 1e9]),
        "needs twirling.enable_measure": {"resilience_level": 1, "twirling": {"enable_measure": False}},
        "over the limit": {"resilience_level": 1, "twirling": {"num_randomizations": 10**9}},
    }.items():
        with pytest.raises(QiskitError, match=re.escape(problem)):
            Estimator(backend, options).run([pub])
    with pytest.raises(QiskitError, match="without move"):
        Estimator(get_backend(client=client, move=True), {"resilience_level": 1}).run([pub])
    with pytest.raises(UserWarning, match="no effect without zne_mitigation"):
        Estimator(backend, {"resilience": {"zne": {"extrapolator": "linear"}}}).run([pub])
    with pytest.raises(QiskitError, match="meas_type cannot be 'kerneled'"):
        Sampler(mode=backend).options.execution.meas_type = "kerneled"
    assert not list(client.jobs())
