"""The quick writer of circuits gives the exporter's text, whose hash is in scripts' records."""

import math

import numpy as np
import pytest
from qiskit import ClassicalRegister, QuantumCircuit, QuantumRegister, transpile
from qiskit.circuit import Gate, Parameter
from qiskit.circuit.library import get_standard_gate_name_mapping
from qiskit.transpiler import CouplingMap

from reprise.qiskit.names import SLOT, anonymous_text
from reprise.qiskit.plain import plain_text

GATES = [each for each in get_standard_gate_name_mapping().values() if isinstance(each, Gate) and each.num_qubits]


def check(circuit):
    """Qiskit's counter of circuits names later ones, so it may not depend on what is cached."""
    count, texts = QuantumCircuit.instances, {plain_text(circuit), plain_text(circuit)}
    assert (QuantumCircuit.instances, texts) == (count, {anonymous_text(circuit)})


@pytest.mark.parametrize("seed", range(30))
def test_any_standard_gates_on_any_registers_read_the_same(seed):
    random = np.random.default_rng(seed)
    qubits = [QuantumRegister(size) for size in (4, *random.integers(0, 3, random.integers(3)))]
    circuit = QuantumCircuit(*qubits, *(ClassicalRegister(size) for size in (1, *random.integers(0, 4, seed % 3))))
    for gate in (GATES[n] for n in random.integers(len(GATES), size=20)):
        places = random.permutation(circuit.num_qubits).tolist()
        circuit.append(gate.base_class(*random.normal(0, 3, len(gate.params))), places[: gate.num_qubits])
        circuit.measure(places[0], int(random.integers(circuit.num_clbits)))
    circuit.reset(0), circuit.barrier(2, 1)
    check(circuit)
    line = CouplingMap.from_line(9)
    check(transpile(circuit, coupling_map=line, basis_gates=["ecr", "rz", "sx"], optimization_level=0))


def test_a_templates_slots_read_the_same():
    circuit, slots = QuantumCircuit(2, 1), [Parameter(f"{SLOT}{n}") for n in range(12)]
    for slot in slots[::-1]:
        circuit.rzz(slot, 0, 1), circuit.u(0.5, slot, slots[3], 1)
    circuit.rx(math.pi * slots[0] - slots[1], 0)
    check(circuit)
    check(transpile(circuit, coupling_map=CouplingMap.from_line(2), optimization_level=0))


def test_angles_near_fractions_of_pi_read_the_same():
    circuit = QuantumCircuit(1)
    exact = [n / d * unit for n in range(19) for d in (*range(1, 18), 99, 100) for unit in (math.pi, 1 / math.pi)]
    for angle in [*exact, math.pi**2, math.pi**3, 1e-5, 1e22, 3]:
        for off in 0, 9e-10, -2e-9, 1e-6:
            circuit.rz(angle + off, 0), circuit.rx(-angle - off, 0)
    check(circuit)


@pytest.mark.parametrize(
    "add",
    [
        lambda c: c.rx(Parameter("a"), 0),
        lambda c: c.delay(3, 0),
        lambda c: c.cx(0, 1, ctrl_state=0),
        lambda c: c.append(Gate("x", 1, []), [0]),
        lambda c: c.append(Gate("reset", 1, []), [0]),
        lambda c: c.add_register(ClassicalRegister(bits=c.clbits)),
        lambda c: c.add_var("flag", True),
    ],
)
def test_all_else_is_left_to_the_exporter(add):
    add(circuit := QuantumCircuit(2, 1))
    assert plain_text(circuit) is None
