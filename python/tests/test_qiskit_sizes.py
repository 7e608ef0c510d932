"""The primitives take thousands of terms, gates and pubs."""

import tracemalloc
from itertools import combinations

import numpy as np
import pytest
from qiskit import QuantumCircuit
from qiskit.circuit import Parameter
from qiskit.exceptions import QiskitError
from qiskit.primitives import StatevectorEstimator
from qiskit.primitives.containers.estimator_pub import EstimatorPub
from qiskit.quantum_info import PauliList, SparsePauliOp
from qiskit.transpiler import CouplingMap, Target
from test_qiskit_primitives import backend  # noqa: F401
from test_qiskit_sweeps import MEASURED, SPELL, bits_of

from reprise.qiskit import Estimator, Sampler, get_backend, shortening
from reprise.qiskit.grouping import commuting
from reprise.qiskit.measuring import Planner
from reprise.qiskit.options import EstimatorOptions
from reprise.qiskit.translation import Translation

# ruff: noqa: F811


@pytest.mark.parametrize("idle", [0.2, 0.6, 0.9])
def test_terms_are_grouped_as_recorded_scripts_had_them(idle):
    random = np.random.default_rng(1)
    for terms, qubits in (1, 1), (9, 2), (40, 5), (500, 12), (300, 70):
        letters = random.choice(list("IXYZ"), (terms, qubits), p=[idle, *[(1 - idle) / 3] * 3])
        labels = sorted(set(map("".join, letters)))
        assert commuting(labels) == [each.to_labels() for each in PauliList(labels).group_commuting(qubit_wise=True)]


def planned(circuit, observable, **options):
    return Planner(EstimatorOptions.of(options)).plan(0, EstimatorPub.coerce((circuit, observable), 0.1))[1]


def test_planning_takes_memory_by_terms_times_qubits():
    cost = SparsePauliOp.from_sparse_list([("ZZ", pair, 1) for pair in combinations(range(64), 2)], 64)
    tracemalloc.start()
    try:
        (command,) = planned(QuantumCircuit(64), cost)
        assert len(command.label["terms"]) == 2016 and tracemalloc.get_traced_memory()[1] < 20 << 20
    finally:
        tracemalloc.stop()


def test_a_shortened_twirl_does_what_the_long_one_does(backend, monkeypatch):
    circuit, angle = QuantumCircuit(3), Parameter("a")
    for n in range(12):
        circuit.ry(0.3 + n, range(3))
        circuit.cx(n % 3, (n + 1) % 3)
        circuit.rzz(2 * angle + n, 0, 2)
        circuit.crx(0.7, 1, 0)
        circuit.ecr(2, 1)
        circuit.ccx(0, 1, 2)
    pub = circuit, [["ZIX"], ["IYZ"], ["XXI"]], [[0.4], [1.1]]
    options = {"twirling": {"enable_gates": True, "num_randomizations": 4}}
    (long,) = planned(circuit.assign_parameters([1]), "ZZZ", **options)
    monkeypatch.setattr(shortening, "_LONGEST", 0)
    assert len(shortening.shortened(long).program) < len(long.program)
    (result,) = Estimator(backend, options).run([pub], precision=0.01).result()
    assert result.data.evs == pytest.approx(StatevectorEstimator().run([pub]).result()[0].data.evs, abs=0.06)


def test_a_twirled_gate_takes_few_bytes():
    circuit = QuantumCircuit(127)
    for _ in range(10):
        circuit.cx(range(126), range(1, 127))
    longest = max(len(each.program) for each in planned(circuit, "Z" * 127, resilience_level=2))
    assert longest < 5 * 1260 * 80


@pytest.mark.parametrize("devices", [1, 2])
def test_a_row_of_like_pubs_is_one_sweep_and_each_has_its_result(backend, devices):
    numbers = [200, *range(10), [[1, 2]], *[[n, 3 * n] for n in range(9)]]
    pubs = [(MEASURED, bits_of(each)) for each in numbers]
    job = (sampler := Sampler(backend, devices=devices)).run([(*pubs[0], 5), *pubs[1:]], shots=3)
    assert sum(len(each.batch.result()) for each in job.shares) <= 4 * devices + 2
    for results in job.result(), sampler.retrieve_job(job.job_id()).result():
        assert [each.metadata["shots"] for each in results] == [5] + [3] * 20
        for number, result in zip(numbers, results, strict=True):
            assert result.data.shape == np.shape(number) == result.data.meas.shape
            assert (result.data.meas.array[..., 0] == np.asarray(number)[..., None]).all()
            assert devices == 1 or result.metadata["devices"].shape == np.shape(number)


@pytest.mark.parametrize("level", [None, 0, 1])
def test_each_of_a_row_of_like_pubs_names_only_its_own_device(client, level):
    backend, devices = get_backend(client=client), ["alpha/q0", "alpha/q1"]
    if level is None:
        job = Sampler(backend, devices=devices).run([(MEASURED, bits_of([n, n])) for n in range(16)], shots=3)
    else:
        estimator = Estimator(backend, {"resilience_level": level, "default_precision": 0.1}, devices=devices)
        job = estimator.run([(SPELL, ["IIIIIIIZ", "ZIIIIIII"], bits_of(n)) for n in range(16)])
    stated = [each.metadata for each in job.result()]
    assert {each["device"] for each in stated} == set(devices)
    for each in stated:
        assert {each["device"]} == set(each["devices"].flat)
        assert level is None or len(each["commands"]) == 1
        assert not level or list(each["calibration"]["devices"]) == [each["device"]]


@pytest.mark.parametrize("level", [0, 2])
@pytest.mark.parametrize("shapes", [((), ()), ((2,), ()), ((2, 1), (3,)), ((), (3,))])
def test_stacked_estimates_are_those_of_pubs_apart(backend, level, shapes):
    random = np.random.default_rng(2)
    observables = [random.choice(["IIIIIIIZ", "ZIIIIIZI", "IIZIIIII"], shapes[0]).tolist() for _ in range(8)]
    pubs = [(SPELL, each, bits_of(random.integers(256, size=shapes[1]))) for each in observables]
    estimator = Estimator(backend, {"resilience_level": level, "default_precision": 0.1})
    together, apart = (estimator.run(each).result() for each in (pubs, iter(pubs)))
    assert len(together.outcomes[0].label["pubs"]) == 1
    for results in together, together.reanalyse():
        for ours, theirs in zip(results, apart, strict=True):
            assert ours.data.shape == theirs.data.shape and ours.metadata.keys() == theirs.metadata.keys()
            assert {k: v.shape for k, v in ours.data.items()} == {k: v.shape for k, v in theirs.data.items()}
            assert ours.data.evs == pytest.approx(theirs.data.evs, abs=1e-6)


def test_an_error_among_like_pubs_names_the_one(backend):
    with pytest.raises(QiskitError, match="point 0 of pub 9"):
        Sampler(backend).run([(MEASURED, [np.nan if n == 9 else 0] * 8) for n in range(12)])


@pytest.mark.parametrize(("other", "is_placed", "is_routed"), [(1, True, False), (2, True, True), (1, False, True)])
def test_a_provider_routes_apart_only_what_may_need_swaps(other, is_placed, is_routed):
    target = Target.from_configuration(["cx", "rz", "sx"], 127, CouplingMap.from_line(127))
    listing = {"physical": is_placed, "instructions": [{"name": "cx", "qubits": [other, 0]}] * 1000}
    assert Translation(target, {}, listing, "long", in_place=False).is_long == is_routed
