"""Circuits that a researcher's own transpile has routed."""

import random

import pytest
from qiskit import QuantumCircuit, transpile
from qiskit.circuit import Measure
from qiskit.transpiler import CouplingMap
from qiskit_aer import AerSimulator

from reprise.qiskit import Estimator, Sampler, get_backend
from reprise.qiskit.routing import check_routing

LINE = CouplingMap.from_line(5)


def is_refused(circuit):
    try:
        check_routing(circuit, lambda: True)
    except ValueError as error:
        assert "was routed" in str(error)
        return True
    return False


@pytest.mark.parametrize("level", range(4))
@pytest.mark.parametrize("jump", ["break_loop", "continue_loop", None])
@pytest.mark.parametrize("far", [False, True])
def test_a_routed_loop_with_a_jump_is_refused(level, jump, far):
    circuit = QuantumCircuit(3, 1)
    with circuit.for_loop(range(2)):
        circuit.cx([0, 1, 0], [1, 2, 1 + far])
        with circuit.if_test((0, 0)):
            getattr(circuit, jump)() if jump else circuit.x(0)
    routed = transpile(circuit, coupling_map=LINE, optimization_level=level, seed_transpiler=1)
    swaps = "swap" in routed.data[0].operation.blocks[0].count_ops()
    assert is_refused(routed) == bool(swaps and jump) and (level > 1 or swaps == far)


def test_no_loop_runs_whose_qubits_routing_has_misplaced():
    simulator, wrong = AerSimulator(max_parallel_threads=1), 0
    for seed in range(80):
        chance, circuit = random.Random(seed), QuantumCircuit(4, 4)
        circuit.x(chance.sample(range(4), 2))
        with circuit.for_loop(range(2)):
            for step in chance.sample(["cx"] * 4 + ["jump"], 5):
                if step == "cx":
                    circuit.cx(*chance.sample(range(4), 2))
                else:
                    with circuit.if_test((0, 0)):
                        chance.choice([circuit.break_loop, circuit.continue_loop])()
        circuit.measure(range(4), range(4))
        routed = transpile(circuit, coupling_map=LINE, optimization_level=seed % 4, seed_transpiler=seed)
        meant, got = simulator.run([circuit, routed], shots=1).result().get_counts()
        wrong += got != meant
        assert got == meant or is_refused(routed), seed
    assert wrong


@pytest.mark.parametrize("between", [None, "barrier", "condition"])
def test_no_circuit_runs_whose_measurements_routing_has_reordered(between):
    reordered = 0
    for seed in range(300):
        chance, circuit = random.Random(seed), QuantumCircuit(5, 1)
        for n in range(3):
            for _ in range(chance.randrange(4)):
                circuit.cx(*chance.sample(range(5), 2))
            circuit.append(Measure(label=str(n)), [chance.randrange(5)], [0])
            if between == "barrier":
                circuit.barrier()
            elif between:
                with circuit.if_test((0, 1)):
                    circuit.x(chance.randrange(5))
        options = {"basis_gates": ["cx", "u"], "optimization_level": seed % 2, "seed_transpiler": seed}
        routed = transpile(circuit, coupling_map=LINE, **options)
        if [each.label for each in routed.data if each.name == "measure"] != ["0", "1", "2"]:
            reordered += 1
            assert is_refused(routed)
        elif between:
            assert not is_refused(routed)
    assert bool(reordered) == (between is None)


@pytest.mark.parametrize("level", range(4))
def test_a_device_on_which_any_qubits_meet_needs_no_routing(client, level):
    circuit = QuantumCircuit(3, 1)
    circuit.h(0)
    circuit.swap(0, 2)
    circuit.measure([2, 1], [0, 0])
    backend = get_backend(client=client)
    assert backend.run(transpile(circuit, backend, optimization_level=level)).result(60).get_counts()["0"] > 900


def test_every_way_to_run_a_circuit_checks_its_routing(client):
    backend, circuit = get_backend(client=client), QuantumCircuit(3, 1)
    circuit.cx([0, 1, 2], [1, 2, 0])
    circuit.measure([0, 1], [0, 0])
    routed = transpile(circuit, coupling_map=LINE, optimization_level=1)
    for runner, given in (backend, routed), (Sampler(backend), routed), (Estimator(backend), (routed, "ZIIII")):
        with pytest.raises(ValueError, match="put a barrier between them"):
            runner.run([given])
