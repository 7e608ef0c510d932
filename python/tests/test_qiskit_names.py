"""No name that a circuit's author picks changes what runs."""

import math
import random

import pytest
from qiskit import ClassicalRegister, QuantumCircuit, QuantumRegister
from qiskit.circuit import Gate, Parameter
from qiskit.circuit.classical import expr
from qiskit.circuit.library import RYGate, RZGate, UnitaryGate, get_standard_gate_name_mapping
from qiskit.primitives import StatevectorEstimator
from qiskit.quantum_info import Operator, Statevector, hellinger_distance

from reprise.qiskit import Estimator, Sampler, get_backend
from reprise.qiskit.controls import as_meant
from reprise.qiskit.errors import CannotRun
from reprise.qiskit.export import command_of

WORDS = """pi π tau τ euler ℇ true false sin cos exp sqrt e I inf nan im dt ns j _ switch case default pragma if for in
gate measure reset barrier delay box store break_loop continue_loop for_loop while_loop if_else switch_case unitary U CX
q q1 c c1 v v1 v2 v3 v4 g g1 _bit0 _gate_q_0 switch_dummy reprise_begun estimated_ p0 2 0.5 1e3 $0 a/b a**b -i q[0] ; //
3.141592653589793 角度 угол زاوية कोण 🙂 é \u037a ϶"""
NAMES = sorted({*WORDS.split(), *get_standard_gate_name_mapping(), "a b", "a\nb", "e\u0301", "n" * 2000})
ROLES = ["qubits", "helper", "bits", "flags", "outer", "inner", "written", "variable", "local", "gate", "part", "angle"]


def dynamic(**names):
    """Uses a name in each role, beside all that the exporter writes by itself."""
    name = {role: f"plain_{role}" for role in ROLES} | names
    flags = ClassicalRegister(2, name["flags"])
    registers = QuantumRegister(2, name["qubits"]), QuantumRegister(1, name["helper"])
    circuit = QuantumCircuit(*registers, ClassicalRegister(2, name["bits"]), flags)
    variable = circuit.add_var(name["variable"], False)
    part, gate = QuantumCircuit(1, name=name["part"]), QuantumCircuit(2, name=name["gate"])
    part.ry(math.pi / 5, 0)
    gate.append(part.to_gate(), [0])
    gate.crx(Parameter(name["angle"]), 0, 1)
    circuit.append(gate.to_gate(), [0, 1])
    circuit.rzx(0.2, 0, 1)
    circuit.ry(math.pi, 2)
    circuit.measure(2, flags[1])
    with circuit.for_loop(range(1, 3), Parameter(name["outer"])) as i:
        local = circuit.add_var(name["local"], True)
        circuit.store(variable, expr.logic_and(local, expr.equal(flags, 2)))
        with circuit.for_loop(range(2), Parameter(name["inner"])) as j:
            circuit.ry(math.pi / 16 * (i - 2 * j), 0)
        circuit.ry(math.pi / 2**i, 1)
    with circuit.for_loop(range(2, 5), Parameter(name["written"])) as k:
        circuit.ry(3 / -(k * k), 0)
        circuit.append(part.to_gate(), [0])
        with circuit.if_test(variable):
            circuit.break_loop()
    with circuit.switch(flags) as case, case(2):
        circuit.x(0)
    circuit.measure([0, 1], [0, 1])
    return circuit.assign_parameters([0.7])


def generated(count):
    draw = random.Random(1)
    return [dict(zip(ROLES, draw.sample(NAMES, len(ROLES)), strict=True)) for _ in range(count)]


def test_the_text_is_the_same_under_any_names():
    plain = command_of(dynamic()).program
    # Each name takes each role once.
    rotated = [dict(zip(ROLES, NAMES[first:] + NAMES, strict=False)) for first in range(len(NAMES))]
    for names in rotated + generated(300):
        assert command_of(dynamic(**names)).program == plain, names


def test_results_under_generated_names_are_qiskits(client, noiseless):
    # Aer cannot run a block's own variables, so this is the circuit with its blocks written out.
    flat = QuantumCircuit(2)
    flat.ry(math.pi / 5, 0)
    flat.crx(0.7, 0, 1)
    flat.rzx(0.2, 0, 1)
    flat.ry(math.pi / 8 - 3 / 4 + math.pi / 5, 0)
    flat.ry(math.pi / 2 + math.pi / 4, 1)
    flat.x(0)
    want = {f"10 {bits}": chance for bits, chance in Statevector(flat).probabilities_dict().items()}
    namings = [{role: "pi"} for role in ROLES] + generated(30)
    result = get_backend(client=client).run([dynamic(**names) for names in namings], shots=4000).result(120)
    for names, counts in zip(namings, result.get_counts(), strict=True):
        assert hellinger_distance(counts, want) < 0.05, names


def test_an_estimate_under_any_name_is_qiskits(client, noiseless):
    def pub(name):
        circuit = QuantumCircuit(QuantumRegister(1, "one"), ClassicalRegister(1, name))
        circuit.ry(Parameter(name) + math.pi / 2, 0)
        return circuit, "Z", [math.pi / 2]

    pubs = [pub(name) for name in NAMES]
    got, want = Estimator(get_backend(client=client)).run(pubs, precision=0.2), StatevectorEstimator().run(pubs)
    assert [each.data.evs for each in got.result(120)] == pytest.approx([each.data.evs for each in want.result()])


def test_gates_of_one_name_stay_apart_and_equal_ones_are_defined_once():
    circuit = QuantumCircuit(1)
    for angle in (0.1, 0.2, 0.1):
        turn = QuantumCircuit(1, name="turn")
        turn.rx(angle, 0)
        circuit.append(turn.to_gate(), [0])
    assert command_of(circuit).program.endswith("g q[0];\ng1 q[0];\ng q[0];\n")


def test_a_register_that_no_samplers_result_can_hold_costs_no_device_time(client):
    with pytest.raises(CannotRun, match="named 'shape'"):
        Sampler(get_backend(client=client)).run([dynamic(bits="shape")])
    assert not list(client.jobs())


@pytest.mark.parametrize("shape", ["alone", "inside", "twice", "controlled inside"])
def test_a_controlled_gate_is_not_taken_for_the_standard_gate_of_its_name(client, noiseless, shape):
    def circuit(name):
        part, whole, outer = QuantumCircuit(1, name=name), QuantumCircuit(2), QuantumCircuit(3)
        part.ry(2.0, 0)
        gate = part.to_gate()
        whole.append(*((gate, [0]) if shape == "inside" else (gate.control(annotated=False), [0, 1])))
        gate = {"alone": gate, "twice": gate.control(annotated=False)}.get(shape) or whole.to_gate()
        outer.h([0, 1])
        outer.append(gate.control(ctrl_state=0, annotated=False), range(gate.num_qubits + 1))
        return outer

    names, want = ["x", "h", "z", "sx", "s"], Statevector(circuit("plain")).probabilities_dict()
    result = get_backend(client=client).run([circuit(n).measure_all(inplace=False) for n in names], shots=4000).result()
    for counts in result.get_counts():
        assert hellinger_distance(counts, want) < 0.1
    estimator = Estimator(get_backend(client=client), options={"twirling": {"enable_gates": True}})
    (exact,) = StatevectorEstimator().run([(circuit("plain"), ["ZII", "IZI"])]).result()
    (twirled,) = estimator.run([(circuit("x"), ["ZII", "IZI"])]).result(60)
    assert twirled.data.evs == pytest.approx(exact.data.evs, abs=0.1)


def test_a_controlled_subclass_is_not_taken_for_the_standard_gate_of_its_name(client, noiseless):
    class Flip(Gate):
        def _define(self):
            self.definition = QuantumCircuit(1)
            self.definition.x(0)

    circuit = QuantumCircuit(2)
    circuit.x(0)
    circuit.append(Flip("z", 1, []).control(annotated=False), [0, 1])
    circuit.measure_all()
    assert get_backend(client=client).run(circuit, shots=10).result().get_counts() == {"11": 10}


@pytest.mark.parametrize("kind", ["redefined", "renamed", "unitary", "matrix"])
def test_a_controlled_subclass_of_a_library_gate_keeps_its_meaning(kind):
    class Redefined(RZGate):
        def _define(self):
            self.definition = QuantumCircuit(1)
            self.definition.ry(2.0, 0)

    class Matrix(Gate):
        def __array__(self, dtype=None, copy=None):
            return RYGate(2.0).to_matrix()

    gate = Redefined(2.0)
    if kind != "redefined":
        gate = {"renamed": RYGate(2.0), "unitary": UnitaryGate(RYGate(2.0)), "matrix": Matrix("z", 1, [])}[kind]
        gate.name = "z"
    assert Operator(as_meant(Gate.control(gate, 2, annotated=False))) == Operator(
        RYGate(2.0).control(2, annotated=False)
    )
