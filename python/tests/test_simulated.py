"""The processor that `reprise up --aer` serves, and the remedies that are tried on it, without a cluster."""

import itertools
from multiprocessing import get_context

import numpy as np
import pytest
from qiskit import ClassicalRegister, QuantumCircuit, transpile
from qiskit.circuit.classical import expr
from qiskit.circuit.library import efficient_su2
from qiskit.circuit.random import random_circuit
from qiskit.exceptions import QiskitError
from qiskit.quantum_info import Operator, SparsePauliOp, Statevector

from reprise.qiskit.options import STRATEGIES, SamplerOptions
from reprise.qiskit.runtime import EstimatorV2, SamplerV2, Session, fake_provider
from reprise.qiskit.sampling import _only_measured
from reprise.qiskit.simulated import sampling
from reprise.qiskit.simulated.lattices import LATTICES
from reprise.qiskit.suppression import suppressed
from reprise.qiskit.template import Slots
from reprise.qiskit.twirling import Twirl

WIDE, NARROW = fake_provider.FakeFez(), fake_provider.FakeManilaV2()


def shares(backend, circuit, shots, seed=1):
    counts = backend.run(circuit, shots=shots, seed_simulator=seed).result().get_counts()
    return np.array([counts.get(f"{n:0{circuit.num_clbits}b}", 0) for n in range(2**circuit.num_clbits)]) / shots


def test_the_lattices_have_their_processors_pairs():
    assert {size: len(pairs) for size, pairs in LATTICES.items()} == {127: 144, 133: 150, 156: 176}
    for size, some in {127: [(0, 14), (14, 18), (108, 112), (112, 126)], 156: [(3, 16), (16, 23), (21, 36)]}.items():
        assert set(some) <= set(LATTICES[size])
    assert WIDE.coupling_map.is_connected() and WIDE.num_qubits == 156


def test_each_way_of_simulating_gives_the_same_chances_near_the_ideal_ones(monkeypatch):
    ideal = random_circuit(4, 4, max_operands=2, seed=3)
    circuit = transpile(ideal.measure_all(inplace=False), WIDE, seed_transpiler=1)
    exact = shares(WIDE, circuit, 400_000)
    assert 0.005 < abs(exact - Statevector(ideal).probabilities()).sum() / 2 < 0.12

    # With long waits, all kinds of noise matter.
    ideal.delay(60, ideal.qubits, "us")
    circuit = transpile(ideal.compose(random_circuit(4, 2, 2, seed=4)).measure_all(False), WIDE, seed_transpiler=1)
    exact = shares(WIDE, circuit, 400_000)
    monkeypatch.setattr(sampling, "_WIDEST_MATRIX", 0)
    by_vector = shares(WIDE, circuit, 4000)
    monkeypatch.setattr(sampling, "_WIDEST_QUICK_VECTOR", 0)
    monkeypatch.setattr(sampling, "_FEW_CROSSINGS", 1000)
    for sampled in by_vector, shares(WIDE, circuit, 4000):
        assert (abs(sampled - exact) < 4.5 * np.sqrt(exact / 4000)).all()


@pytest.mark.parametrize("sequence", ["XX", "XpXm", "XY4"])
def test_qubits_decay_as_stated_and_decoupling_leaves_only_that(sequence):
    def ones(circuit):
        return shares(WIDE, circuit, 200_000)[1]

    def waiting(before, after):
        circuit = QuantumCircuit(1, 1)
        getattr(circuit, before)(0)
        circuit.delay(40, 0, "us")
        getattr(circuit, after)(0)
        circuit.measure(0, 0)
        return transpile(circuit, WIDE, initial_layout=[7], optimization_level=0)

    stated = WIDE.properties()
    contrast, floor = 1 - 2 * stated.readout_error(7), 0.7 * stated.readout_error(7)
    assert ones(waiting("x", "id")) == pytest.approx(floor + contrast * np.exp(-40e-6 / stated.t1(7)), abs=0.005)
    options = SamplerOptions(dynamical_decoupling={"enable": True, "sequence_type": sequence})
    decoupled = ones(suppressed(waiting("h", "h"), options, False, lambda: WIDE.target))
    assert decoupled == pytest.approx(floor + contrast * (1 - np.exp(-40e-6 / stated.t2(7))) / 2, abs=0.005)
    assert ones(waiting("h", "h")) > decoupled + 0.2


@pytest.mark.parametrize(("strategy", "decouples"), list(itertools.product(STRATEGIES, [False, True])))
def test_every_twirl_does_what_the_circuit_does(strategy, decouples):
    circuit = transpile(random_circuit(4, 5, max_operands=2, seed=8), NARROW, seed_transpiler=1)
    circuit.delay(400, 1)
    circuit.cx(1, 2)
    options = SamplerOptions(
        twirling={"strategy": strategy},
        dynamical_decoupling={"enable": True, "sequence_type": "XY4", "scheduling_method": "asap"} if decouples else {},
    )
    twirl, slots = Twirl(6, 0, True, np.random.default_rng(1)), Slots()
    twirled = twirl.around_gates(suppressed(circuit, options, True, lambda: NARROW.target), slots)
    turned = {twirled.find_bit(each.qubits[0]).index for each in twirled.data if each.name == "u"}
    assert len(turned) == (5 if strategy == "all" else 4)
    assert (twirled.count_ops()["u"] > 4 * circuit.count_ops()["cx"]) == (strategy != "active")
    for row in range(6):
        angles = {slot: sum(twirl.columns[name][row] for name in text.split(" + ")) for text, slot in slots.items()}
        assert Operator(twirled.assign_parameters(angles)).equiv(Operator(circuit))


def test_a_circuit_that_cannot_be_simulated_is_refused_unless_few_of_its_qubits_matter():
    circuit = efficient_su2(30, entanglement="pairwise", reps=9)
    circuit.assign_parameters(np.random.default_rng(1).uniform(-3, 3, circuit.num_parameters), inplace=True)
    with pytest.raises(QiskitError, match="entangles 30 qubits too much"):
        WIDE.run(transpile(circuit.measure_all(inplace=False), WIDE, seed_transpiler=1), shots=1)
    one = QuantumCircuit(30, 1).compose(circuit)
    one.measure(0, 0)
    assert shares(WIDE, transpile(one, WIDE, seed_transpiler=1), 1).sum() == 1
    with pytest.raises(QiskitError, match="no cx on the qubits"):
        WIDE.run(one)


def test_the_primitives_run_here_on_a_local_backend_and_refuse_what_that_cannot_do():
    pair = QuantumCircuit(2)
    pair.h(0)
    pair.cx(0, 1)
    measured = transpile(pair.measure_all(inplace=False), NARROW)
    with Session(NARROW) as session:
        sampler = SamplerV2(options={"simulator": {"seed_simulator": 5}})
        first, second = (sampler.run([measured]).result()[0].data.meas for _ in range(2))
    assert first == second and first.num_shots == 4096 and session.status() is None
    assert (
        EstimatorV2(NARROW).run([(transpile(pair, NARROW, initial_layout=[0, 1]), "IIIZZ")]).result()[0].data.evs > 0.8
    )
    with pytest.raises(QiskitError, match=r"dynamical_decoupling\.enable is not carried out on fake_manila"):
        SamplerV2(NARROW, {"dynamical_decoupling": {"enable": True}}).run([measured])


def estimates(circuit, paulis, **scheduling):
    native = transpile(circuit, WIDE, seed_transpiler=1, **scheduling)
    observables = [SparsePauliOp(each).apply_layout(native.layout) for each in paulis]
    return EstimatorV2(WIDE).run([(native, observables)]).result()[0].data.evs


def test_an_estimator_keeps_the_measurements_that_a_condition_reads():
    teleport = QuantumCircuit(3, 3)
    teleport.ry(1, 0)
    teleport.h(1)
    teleport.cx([1, 0], [2, 1])
    teleport.h(0)
    teleport.measure([0, 1], [0, 1])
    with teleport.if_test((1, 1)):
        teleport.x(2)
    with teleport.if_test((0, 1)):
        teleport.z(2)
    teleport.measure(2, 0)
    assert estimates(teleport, ["ZII", "XII"]) == pytest.approx([np.cos(1), np.sin(1)], abs=0.25)


def test_an_estimator_ignores_final_measurements_that_a_schedule_has_padded():
    pair = QuantumCircuit(3, 3)
    pair.h(0)
    pair.cx(0, 1)
    pair.delay(2, 2, "us")
    pair.measure(range(3), range(3))
    assert estimates(pair, ["IXX"], scheduling_method="asap") == pytest.approx([1], abs=0.25)


@pytest.mark.parametrize("form", ["bit", "register", "expression", "switch", "while", "nested"])
def test_a_twirl_inverts_no_bit_that_a_condition_reads(form):
    circuit, body = QuantumCircuit(2, 1), QuantumCircuit(1)
    circuit.add_register(steering := ClassicalRegister(1))
    circuit.measure([0, 1], [0, 1])
    body.x(0)
    if form == "switch":
        circuit.switch(steering, [(1, body)], [1], [])
    elif form == "while":
        circuit.while_loop((steering, 1), body, [1], [])
    elif form == "nested":
        with circuit.for_loop(range(2)), circuit.if_test((steering, 1)):
            circuit.x(1)
    else:
        conditions = {"bit": (steering[0], 1), "register": (steering, 1), "expression": expr.logic_not(steering[0])}
        circuit.if_test(conditions[form], body, [1], [])
    assert _only_measured(circuit) == [0]


def repeat_until_success():
    circuit = QuantumCircuit(1, 1)
    with circuit.while_loop((0, 0)):
        circuit.reset(0)
        circuit.h(0)
        circuit.measure(0, 0)
    return shares(WIDE, transpile(circuit, WIDE, seed_transpiler=1), 2000).tolist()


def test_each_round_of_a_while_loop_has_errors_of_its_own():
    # Nothing can interrupt Aer in this process.
    with get_context("spawn").Pool(1) as pool:
        assert pool.apply_async(repeat_until_success).get(120) == [0, 1]
