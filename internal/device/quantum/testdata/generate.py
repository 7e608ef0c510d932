"""Writes circuits as Qiskit exports them, with Qiskit's own probabilities.

    python generate.py SEEDS > qiskit.jsonl
    go test .. -run TestQiskitExports -exports testdata/qiskit.jsonl

The answers come from the circuit objects, never from the exported text. The
committed file was made with SEEDS=1 and Qiskit 2.5.2.
"""

import json
import operator
import sys
import warnings
from collections import defaultdict
from collections.abc import Callable, Iterator
from dataclasses import dataclass, replace
from typing import Any

import numpy as np
from qiskit import ClassicalRegister, QuantumCircuit, QuantumRegister, qasm2, qasm3, transpile
from qiskit.circuit import CASE_DEFAULT, Gate, Parameter, ParameterVector, library
from qiskit.circuit.classical import expr, types
from qiskit.circuit.random import random_circuit
from qiskit.quantum_info import Operator, SparsePauliOp, Statevector, random_statevector, random_unitary
from qiskit.transpiler import CouplingMap

Random = np.random.Generator

OPERATORS: dict[str, Callable[..., Any]] = {
    "BIT_AND": operator.and_, "BIT_OR": operator.or_, "BIT_XOR": operator.xor, "BIT_NOT": operator.invert,
    "LOGIC_AND": operator.and_, "LOGIC_OR": operator.or_, "LOGIC_NOT": operator.not_,
    "EQUAL": operator.eq, "NOT_EQUAL": operator.ne, "LESS": operator.lt, "LESS_EQUAL": operator.le,
    "GREATER": operator.gt, "GREATER_EQUAL": operator.ge,
    "SHIFT_LEFT": operator.lshift, "SHIFT_RIGHT": operator.rshift,
    "ADD": operator.add, "SUB": operator.sub, "MUL": operator.mul, "DIV": operator.floordiv,
}  # fmt: skip


@dataclass(frozen=True)
class Branch:
    """One history of measurements. The state's squared norm is its probability."""

    state: Statevector
    memory: dict[Any, int]
    leaving: str = ""  # "break_loop" or "continue_loop", until the loop sees it

    def weight(self) -> float:
        return float(np.vdot(self.state.data, self.state.data).real)


def evaluate(node: Any, memory: dict[Any, int]) -> int:
    if isinstance(node, tuple):
        return evaluate(node[0], memory) == node[1]
    if isinstance(node, ClassicalRegister):
        return sum(memory.get(bit, 0) << i for i, bit in enumerate(node))
    if not isinstance(node, expr.Expr):
        return memory.get(node, 0)
    if isinstance(node, expr.Var):
        value = evaluate(node.var, memory)
    elif isinstance(node, expr.Value):
        value = node.value
    elif isinstance(node, expr.Cast):
        value = evaluate(node.operand, memory)
    elif isinstance(node, expr.Index):
        value = evaluate(node.target, memory) >> evaluate(node.index, memory) & 1
    elif isinstance(node, expr.Unary):
        value = OPERATORS[node.op.name](evaluate(node.operand, memory))
    else:
        value = OPERATORS[node.op.name](evaluate(node.left, memory), evaluate(node.right, memory))
    return int(value % (1 << node.type.width) if node.type.kind is types.Uint else bool(value))


def collapse(branch: Branch, qubit: int, clbit: Any) -> Iterator[Branch]:
    """Measures into clbit, or resets if that is None."""
    for found in (0, 1):
        matrix = np.zeros((2, 2))
        matrix[0 if clbit is None else found, found] = 1
        child = Branch(branch.state.evolve(Operator(matrix), [qubit]), {**branch.memory, clbit: found})
        if child.weight() > 1e-15:
            yield child


def iterate(body: QuantumCircuit, branch: Branch, wires: dict[Any, int]) -> Iterator[tuple[Branch, bool]]:
    """Runs one pass of a loop, and says for each branch whether it broke out."""
    for child in run(body, branch, wires):
        yield replace(child, leaving=""), child.leaving == "break_loop"


def loop(op: Any, passes: int, branch: Branch, wires: dict[Any, int]) -> Iterator[Branch]:
    body = op.blocks[0]
    if op.name == "while_loop":
        goes_on = bool(evaluate(op.condition, branch.memory))
    else:
        values, variable, _ = op.params
        goes_on = passes < len(values)
        if goes_on and variable is not None:
            body = body.assign_parameters({variable: values[passes]})
    if not goes_on:
        yield branch
        return
    for child, broke in iterate(body, branch, wires):
        yield from [child] if broke else loop(op, passes + 1, child, wires)


def step(instruction: Any, branch: Branch, wires: dict[Any, int]) -> Iterator[Branch]:
    op, qubits = instruction.operation, [wires[q] for q in instruction.qubits]
    if branch.leaving or op.name in ("barrier", "delay", "global_phase"):
        yield branch
    elif op.name in ("measure", "reset"):
        yield from collapse(branch, qubits[0], instruction.clbits[0] if instruction.clbits else None)
    elif op.name in ("break_loop", "continue_loop"):
        yield replace(branch, leaving=op.name)
    elif op.name in ("for_loop", "while_loop"):
        yield from loop(op, 0, branch, wires)
    elif op.name == "store":
        value, target = evaluate(op.rvalue, branch.memory), op.lvalue.var
        split = isinstance(target, ClassicalRegister)
        written = {bit: value >> i & 1 for i, bit in enumerate(target)} if split else {target: value}
        yield replace(branch, memory={**branch.memory, **written})
    elif op.name in ("if_else", "switch_case", "box"):
        if op.name == "switch_case":
            cases = op.cases()
            block = cases.get(evaluate(op.target, branch.memory), cases.get(CASE_DEFAULT))
        else:
            block = op.params[0 if op.name == "box" or evaluate(op.condition, branch.memory) else 1]
        yield from [branch] if block is None else run(block, branch, wires)
    elif op.name == "initialize":
        yield from run(op.definition, branch, dict(zip(op.definition.qubits, qubits)))
    else:
        yield replace(branch, state=branch.state.evolve(Operator(op), qubits))


def run(circuit: QuantumCircuit, start: Branch, wires: dict[Any, int]) -> list[Branch]:
    branches = [start]
    for instruction in circuit.data:
        branches = [child for branch in branches for child in step(instruction, branch, wires)]
    return branches


def probabilities(circuit: QuantumCircuit) -> dict[str, float]:
    start = Branch(Statevector.from_int(0, 2**circuit.num_qubits), {})
    table: dict[str, float] = defaultdict(float)
    for branch in run(circuit, start, {q: i for i, q in enumerate(circuit.qubits)}):
        registers = (f"{evaluate(r, branch.memory):0{r.size}b}" for r in reversed(circuit.cregs))
        table[" ".join(registers)] += branch.weight()
    return {outcome: round(p, 14) for outcome, p in table.items()}


def angles(random: Random, count: int) -> list[float]:
    return [round(float(x), 3) for x in random.uniform(-7, 7, count)]


def scramble(circuit: QuantumCircuit, random: Random) -> None:
    for qubit in circuit.qubits:
        circuit.u(*angles(random, 3), qubit)


def sandwich(op: Any, random: Random) -> QuantumCircuit:
    """Surrounds an operation with rotations, so that its phases show in the outcomes."""
    circuit = QuantumCircuit(op.num_qubits)
    scramble(circuit, random)
    circuit.append(op, [int(q) for q in random.permutation(op.num_qubits)])
    scramble(circuit, random)
    circuit.measure_all()
    return circuit


def standard_gates(random: Random) -> list[Gate]:
    gates = library.get_standard_gate_name_mapping().values()
    usable = sorted((g for g in gates if isinstance(g, Gate) and g.num_qubits), key=lambda g: str(g.name))
    return [g.base_class(*angles(random, len(g.params))) for g in usable]


def condition(register: ClassicalRegister, variable: expr.Var, random: Random) -> expr.Expr:
    def number(depth: int) -> Any:
        if depth == 0:
            return [register, variable, expr.lift(int(random.integers(8)), types.Uint(3))][random.integers(3)]
        if random.random() < 0.2:
            return expr.bit_not(expr.bit_xor(register, number(depth - 1)))
        if random.random() < 0.2:
            return [expr.shift_left, expr.shift_right][random.integers(2)](expr.bit_or(register, number(depth - 1)), 1)
        combine = [expr.bit_and, expr.bit_or, expr.bit_xor, expr.add, expr.sub, expr.mul][random.integers(6)]
        return combine(expr.bit_xor(variable, number(depth - 1)), number(depth - 1))

    compare = [expr.equal, expr.not_equal, expr.less, expr.less_equal, expr.greater][random.integers(5)]
    join = [expr.logic_and, expr.logic_or, expr.bit_xor][random.integers(3)]
    return join(compare(number(2), number(1)), expr.logic_not(expr.index(variable, int(random.integers(3)))))


def dynamic(random: Random) -> QuantumCircuit:
    q, mid, out = QuantumRegister(3, "q"), ClassicalRegister(3, "mid"), ClassicalRegister(3, "résultat")
    flag = ClassicalRegister(1, "flag")
    circuit = QuantumCircuit(q, mid, flag, out, global_phase=0.3)
    variable = circuit.add_var("v", expr.lift(int(random.integers(8)), types.Uint(3)))
    scramble(circuit, random)
    circuit.cx(0, 1)
    circuit.measure(q, mid)
    circuit.store(variable, expr.bit_xor(variable, mid))
    circuit.delay(expr.mul(circuit.add_stretch("gap"), 2), 0)
    for qubit in q:
        with circuit.if_test(condition(mid, variable, random)) as otherwise:
            circuit.ry(*angles(random, 1), qubit)
        with otherwise, circuit.box(duration=40, unit="ns"):
            circuit.delay(1.5, qubit, unit="us")
            circuit.sx(qubit)
    with circuit.switch(mid) as case:
        with case(0, 5):
            circuit.h(0)
        with case(int(random.integers(1, 5))):
            circuit.reset(1)
        with case(case.DEFAULT):
            circuit.cy(1, 2)
    with circuit.for_loop(range(1, 7, 2)) as i:
        with circuit.if_test(expr.logic_and(mid[0], mid[1])):
            circuit.continue_loop()
        circuit.rx(i / 2, 2)
        with circuit.if_test((mid[2], 1)):
            circuit.break_loop()
    with circuit.while_loop((flag[0], 0)):
        circuit.reset(0)
        circuit.ry(2.6, 0)
        circuit.crx(0.7, 0, 1)
        circuit.measure(0, flag[0])
    circuit.store(mid, expr.shift_left(mid, 1))
    circuit.measure(q, out)
    return circuit


def parameterised(random: Random) -> QuantumCircuit:
    theta, x, odd = ParameterVector("θ", 2), Parameter("x"), Parameter("my angle")
    inner = QuantumCircuit(2, name="my block")
    inner.rzz(theta[0] * x, 0, 1)
    inner.ry(theta[1] ** 2 - 1 / (2 + x), 1)
    circuit = QuantumCircuit(2)
    scramble(circuit, random)
    circuit.append(inner.to_gate(), [1, 0])
    circuit.rx(x.sin() + x.arccos() * odd.exp() - (x + 2).log() + 2**odd, 0)
    circuit.ry(x.abs() + odd.sign() - x.tan() / 3 + odd.arctan() - (-x) ** 2, 1)
    circuit.append(inner.to_gate().inverse(), [0, 1])
    circuit.measure_all()
    return circuit


def circuits(random: Random) -> Iterator[tuple[str, QuantumCircuit]]:
    def seed() -> int:
        return int(random.integers(1 << 30))

    gates = standard_gates(random)
    for gate in gates:
        yield gate.name, sandwich(gate, random)
    small = [g for g in gates if g.num_qubits <= 2]
    for index in random.choice(len(small), 2, replace=False):
        gate = small[index]
        yield f"controlled {gate.name}", sandwich(gate.control(2, ctrl_state=1, annotated=False), random)
        yield f"inverse {gate.name}", sandwich(gate.inverse(), random)
        yield f"power {gate.name}", sandwich(gate.power(0.3), random)
    evolution = library.PauliEvolutionGate(SparsePauliOp(["XY", "ZZ"], [0.4, 0.9]), 0.7)
    for op in (
        library.UnitaryGate(random_unitary(4, seed=seed())),
        library.StatePreparation(random_statevector(4, seed=seed())),
        library.Initialize(random_statevector(4, seed=seed())),
        library.MCXGate(4),
        library.QFTGate(3),
        library.PermutationGate([2, 0, 1]),
        library.DiagonalGate([1, 1j, -1, -1j]),
        evolution,
    ):
        yield op.name, sandwich(op, random)
    yield "random", random_circuit(4, 6, measure=True, seed=seed())
    yield "random dynamic", random_circuit(3, 5, measure=True, conditional=True, reset=True, seed=seed())
    yield "dynamic", dynamic(random)
    yield "parameterised", parameterised(random)
    yield "efficient_su2", library.efficient_su2(3, reps=1).measure_all(inplace=False)


def case_of(name: str, circuit: QuantumCircuit, random: Random) -> dict[str, Any]:
    values = {p: round(float(random.uniform(-0.9, 0.9)), 3) for p in circuit.parameters}
    bound = circuit.assign_parameters(values)
    native = [i.name for i in circuit.data if i.is_standard_gate()]

    def on_device(basis: list[str]) -> QuantumCircuit:
        line = CouplingMap.from_line(127)
        return transpile(bound, coupling_map=line, basis_gates=basis, optimization_level=1, seed_transpiler=1)

    styles: dict[str, Callable[[], str]] = {"v2": lambda: qasm2.dumps(bound), "v3": lambda: qasm3.dumps(circuit)}
    if name in native:
        styles["v3 as a basis gate"] = lambda: qasm3.dumps(circuit, basis_gates=native)
    if name == "random":
        styles["v3 without includes"] = lambda: qasm3.dumps(circuit, includes=[], disable_constants=True)
        styles["v3 transpiled"] = lambda: qasm3.dumps(on_device(["rz", "sx", "x", "ecr"]))
        styles["v2 transpiled"] = lambda: qasm2.dumps(on_device(["rz", "sx", "x", "cz"]))
    if name == "dynamic":
        styles["v3 old switch"] = lambda: qasm3.dumps(circuit, experimental=qasm3.ExperimentalFeatures.SWITCH_CASE_V1)
    sources = {}
    for style, export in styles.items():
        try:
            source = export()
        except (qasm2.QASM2ExportError, qasm3.QASM3ExporterError, TypeError):
            continue  # Qiskit cannot export the circuit this way
        sources[style] = {"text": source, "inputs": {p.name: v for p, v in values.items() if style != "v2"}}
    return {"name": name, "sources": sources, "probabilities": probabilities(bound)}


def main() -> None:
    warnings.simplefilter("ignore")
    for seed in range(int(sys.argv[1])):
        random = np.random.default_rng(seed)
        for name, circuit in circuits(random):
            print(json.dumps(case_of(name, circuit, random), ensure_ascii=False, separators=(",", ":")))


if __name__ == "__main__":
    main()
