"""Classical expressions and observables mean on a device what they mean in Qiskit."""

import operator
import random

import pytest
from qiskit import ClassicalRegister, QuantumCircuit, QuantumRegister
from qiskit.circuit.classical import expr, types
from qiskit.quantum_info import SparseObservable

from reprise.qiskit import Estimator, get_backend

ARITHMETIC = {
    expr.add: operator.add,
    expr.sub: operator.sub,
    expr.mul: operator.mul,
    expr.bit_and: operator.and_,
    expr.bit_or: operator.or_,
    expr.bit_xor: operator.xor,
}
SHIFTS = {expr.shift_left: operator.lshift, expr.shift_right: operator.rshift}


@pytest.fixture
def backend(client, noiseless):
    return get_backend(client=client)


def generated(draw, registers, width, depth):
    """An expression of that width, and its value by Qiskit's rule that each operation wraps at its type."""
    kind = draw.choice(["register", "literal"] + ["not", "arithmetic", "arithmetic", "shift", "cast"] * (depth > 0))
    if kind == "register":
        return expr.lift(registers[width][0]), registers[width][1]
    if kind == "literal":
        value = draw.randrange(1 << width)
        return expr.lift(value, types.Uint(width)), value
    if kind == "cast":
        inner, value = generated(draw, registers, draw.choice(list(registers)), depth - 1)
        node = expr.Cast(inner, types.Uint(width), implicit=inner.type.width < width)
        return node, value % (1 << width)
    left, a = generated(draw, registers, width, depth - 1)
    if kind == "not":
        return expr.bit_not(left), ~a % (1 << width)
    right, b = generated(draw, registers, width, depth - 1)
    build, compute = draw.choice(list((SHIFTS if kind == "shift" else ARITHMETIC).items()))
    return build(left, right), compute(a, b) % (1 << width)


@pytest.mark.parametrize("seed", range(4))
def test_generated_conditions_take_qiskits_branch(backend, seed):
    draw, circuits = random.Random(seed), []
    for _ in range(100):
        registers = {width: (ClassicalRegister(width, f"r{width}"), draw.randrange(1 << width)) for width in (1, 2, 3)}
        out = ClassicalRegister(2, "out")
        circuit = QuantumCircuit(QuantumRegister(3), *(register for register, _ in registers.values()), out)
        circuit.x(0)
        for register, value in registers.values():
            for bit in range(register.size):
                if value >> bit & 1:
                    circuit.measure(0, register[bit])
        width = draw.choice(list(registers))
        node, value = generated(draw, registers, width, 3)
        with circuit.if_test(expr.equal(node, expr.lift(value, types.Uint(width)))):
            circuit.x(1)
        with circuit.switch(node) as case, case(value):
            circuit.x(2)
        circuit.measure([1, 2], out)
        circuits.append((circuit, node))
    counts = backend.run([circuit for circuit, _ in circuits], shots=1).result(120).get_counts()
    assert [node for (_, node), got in zip(circuits, counts, strict=True) if not next(iter(got)).startswith("11")] == []


def test_a_switch_sees_all_of_a_wide_register(backend):
    wide = ClassicalRegister(70, "syndrome")
    circuit = QuantumCircuit(QuantumRegister(2), wide, ClassicalRegister(1, "out"))
    circuit.x(0)
    circuit.measure(0, 65)
    with circuit.switch(wide) as case:
        with case(0):
            circuit.id(1)
        with case(1 << 65):
            circuit.x(1)
    circuit.measure(1, 70)
    assert next(iter(backend.run(circuit, shots=1).result(60).get_counts()))[0] == "1"


def test_the_estimator_reads_projectors(backend):
    circuit = QuantumCircuit(2)
    circuit.h(1)
    want = {"+Z": 1, "-Z": 0, "1I": 0.5, "+I": 1, "X0": 1, "r1": 0, "l0": 0.5}
    (result,) = (
        Estimator(backend).run([(circuit, [SparseObservable(label) for label in want])], precision=0.01).result(60)
    )
    assert result.data.evs == pytest.approx(list(want.values()), abs=0.08)
