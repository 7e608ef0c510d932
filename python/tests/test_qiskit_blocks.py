"""Loops and other blocks mean on a device what they mean in Qiskit."""

import math

import pytest
from qiskit import ClassicalRegister, QuantumCircuit, QuantumRegister
from qiskit.circuit import Parameter
from qiskit.circuit.classical import expr
from qiskit.circuit.library import MCPhaseGate, PauliEvolutionGate, RVGate, RXGate, RYGate
from qiskit.quantum_info import Clifford, SparsePauliOp

from reprise.qiskit import Estimator, Sampler, get_backend
from reprise.qiskit.errors import CannotRun


@pytest.fixture
def counts_of(client, noiseless):
    backend = get_backend(client=client)
    return lambda circuit: backend.run(circuit, shots=200).result(120).get_counts()


GATES = {
    "phase": lambda i: MCPhaseGate(0.3 * i, 2),
    "evolution": lambda i: PauliEvolutionGate(SparsePauliOp("XY"), 0.3 * i),
    "controlled": lambda i: RYGate(0.5 * i + 1).control(2, annotated=False),
    "vector": lambda i: RVGate(0.4 * i, 0.3, 0.2),
    "power": lambda i: RXGate((math.pi / 2) ** i),
    "divisor": lambda i: RXGate(3 / -(i * i)),
}


@pytest.mark.parametrize("gate", GATES.values(), ids=GATES)
def test_a_loop_is_undone_by_the_inverses_of_its_passes(counts_of, gate):
    circuit = QuantumCircuit(3)
    circuit.ry(2, range(3))
    qubits = range(gate(1).num_qubits)
    with circuit.for_loop(range(1, 3)) as i, circuit.for_loop(range(2)) as j:
        circuit.append(gate(i + j), qubits)
    for value in (3, 2, 2, 1):
        circuit.append(gate(value).inverse(), qubits)
    circuit.ry(-2, range(3))
    circuit.measure_all()
    assert counts_of(circuit) == {"000": 200}


def test_a_loop_that_is_written_out_still_breaks_and_continues(counts_of):
    passes = ClassicalRegister(3, "passes")
    circuit = QuantumCircuit(QuantumRegister(1), passes, ClassicalRegister(1, "turned"))
    with circuit.for_loop(range(1, 7)) as i:
        circuit.store(passes, expr.add(passes, 1))
        with circuit.if_test((passes, 2)):
            circuit.continue_loop()
        with circuit.if_test((passes, 4)):
            circuit.break_loop()
        circuit.append(GATES["power"](i), [0])
    for value in (1, 3):
        circuit.append(GATES["power"](value).inverse(), [0])
    circuit.measure(0, 3)
    assert counts_of(circuit) == {"0 100": 200}


def test_a_long_loop_of_halved_angles_runs(counts_of):
    circuit = QuantumCircuit(1, 1)
    with circuit.for_loop(range(1, 100)) as i:
        circuit.rx(math.pi / 2**i, 0)
    circuit.measure(0, 0)
    assert counts_of(circuit) == {"1": 200}


def test_a_clifford_in_a_block_is_refused_with_advice(counts_of):
    circuit = QuantumCircuit(1, 1)
    with circuit.if_test((circuit.clbits[0], 0)):
        circuit.append(Clifford.from_label("X"), [0])
    with pytest.raises(CannotRun, match="transpile it first"):
        counts_of(circuit)


def test_a_loop_too_long_to_write_out_is_refused(counts_of):
    circuit = QuantumCircuit(1, 1)
    with circuit.for_loop(range(10**9)) as i:
        circuit.append(GATES["power"](i), [0])
    with pytest.raises(CannotRun, match="more than 500,000 operations"):
        counts_of(circuit)


def turned_in_a_block(gate):
    circuit = QuantumCircuit(1, 1)
    with circuit.if_test((circuit.clbits[0], 0)):
        circuit.append(gate(Parameter("angle")), [0])
    return circuit


def defined_turn(angle):
    turn = QuantumCircuit(1, name="turn")
    turn.rx(angle, 0)
    return turn.to_gate()


@pytest.mark.parametrize("gate", [lambda angle: RVGate(angle, 0, 0), defined_turn], ids=["library", "defined"])
def test_each_point_of_a_sweep_binds_the_gates_in_its_blocks(client, noiseless, gate):
    backend, circuit, angles = get_backend(client=client), turned_in_a_block(gate), [[0], [math.pi], [0]]
    estimated = Estimator(backend).run([(circuit, "Z", angles)], precision=0.1).result(120)
    assert estimated[0].data.evs.tolist() == [1, -1, 1]
    circuit.measure(0, 0)
    sampled = Sampler(backend).run([(circuit, angles)], shots=1).result(120)
    assert sampled[0].data.c.get_bitstrings() == ["0", "1", "0"]


def test_a_copy_runs_with_its_own_value_or_is_refused(counts_of):
    circuit = turned_in_a_block(lambda angle: RVGate(angle, 0, 0))
    circuit.measure(0, 0)
    first, _ = (circuit.assign_parameters([angle]) for angle in (math.pi, 0.0))
    if first.data[0].operation.blocks[0].data[0].operation.params[0] == math.pi:  # Qiskit kept the copies apart.
        assert counts_of(first) == {"1": 200}
    else:
        with pytest.raises(CannotRun, match="another copy"):
            counts_of(first)


@pytest.mark.parametrize("use", ["pair", "expression", "index", "switch", "store"])
def test_a_block_uses_no_other_register_for_its_own(counts_of, use):
    own = ClassicalRegister(2, "c")
    body = QuantumCircuit(QuantumRegister(1), own)
    body.x(0)
    body.measure(0, 1)
    if use == "store":
        body.store(own, 3)
    elif use == "switch":
        with body.switch(own) as case, case(2):
            body.measure(0, 0)
    else:
        with body.if_test({"pair": (own, 2), "expression": expr.equal(own, 2), "index": expr.index(own, 1)}[use]):
            body.measure(0, 0)

    def placed_on(*bits):
        circuit = QuantumCircuit(QuantumRegister(1), own, ClassicalRegister(2, "d"))
        circuit.for_loop(range(1), None, body, [0], bits)
        return circuit

    assert counts_of(placed_on(0, 1)) == {"00 11": 200}
    for bits in ((2, 3), (1, 0)):
        with pytest.raises(CannotRun, match="uses its register 'c'"):
            counts_of(placed_on(*bits))


def test_a_register_stored_in_a_bit_says_whether_it_is_zero(counts_of):
    syndrome, flag = ClassicalRegister(2, "syndrome"), ClassicalRegister(1, "flag")
    circuit = QuantumCircuit(QuantumRegister(2), syndrome, flag)
    circuit.x(1)
    circuit.measure([0, 1], syndrome)
    circuit.store(flag[0], syndrome)
    assert counts_of(circuit) == {"1 10": 200}


@pytest.mark.parametrize("kind", ["loop", "variable"])
def test_a_blocks_variable_hides_no_register(counts_of, kind):
    def with_variable(name):
        measured = ClassicalRegister(1, "m")
        circuit = QuantumCircuit(QuantumRegister(2), measured, ClassicalRegister(1, "out"))
        circuit.x(0)
        circuit.measure(0, 0)
        with circuit.for_loop([0], Parameter(name if kind == "loop" else "i")):
            if kind == "variable":
                circuit.add_var(name, False)
            with circuit.if_test((measured, 1)):
                circuit.x(1)
        circuit.measure(1, 1)
        return circuit

    assert counts_of(with_variable("m")) == counts_of(with_variable("n")) == {"1 1": 200}
