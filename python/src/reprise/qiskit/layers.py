"""Sorts a circuit's gates on several qubits into layers, so that the qubits which idle through one can be twirled."""

from collections import defaultdict

from qiskit import QuantumCircuit
from qiskit.circuit import Barrier, CircuitInstruction, Clbit, Qubit

from .folding import is_entangling, written_out

IDLE, _BOUND = "reprise idle", "reprise layer"
"""The labels of a barrier across the qubits that are about to idle, and of those around a layer."""


def keeps_frame(each: CircuitInstruction) -> bool:
    """Whether a Pauli can be undone after it as well as before."""
    return bool(each.name in ("delay", "x") or (each.name == "barrier" and each.label == _BOUND))


def layered(circuit: QuantumCircuit, strategy: str) -> QuantumCircuit:
    """Each gate goes in the earliest layer that it can. The last measurements go after all."""
    if strategy == "active":
        return circuit
    instructions = list(written_out(circuit.data))
    wires = [*circuit.qubits, *circuit.clbits]
    # What depends on a variable does not list it.
    touched = [
        wires if each.is_control_flow() or each.name == "store" else [*each.qubits, *each.clbits]
        for each in instructions
    ]
    last = {wire: n for n, its in enumerate(touched) if instructions[n].name != "barrier" for wire in its}
    between: dict[int, list[CircuitInstruction]] = defaultdict(list)
    layers: dict[int, list[CircuitInstruction]] = defaultdict(list)
    passed: dict[Qubit | Clbit, int] = defaultdict(int)
    final = []
    for n, (each, its) in enumerate(zip(instructions, touched, strict=True)):
        level = max((passed[wire] for wire in its), default=0)
        if each.name == "measure" and all(last[wire] == n for wire in its):
            final.append(each)
        else:
            (layers if is_entangling(each) else between)[level].append(each)
            passed.update(dict.fromkeys(its, level + is_entangling(each)))

    twirled: set[Qubit] = set(circuit.qubits) if strategy == "all" else set()
    if strategy == "active-circuit":
        twirled = {qubit for each in instructions if each.name not in ("barrier", "delay") for qubit in each.qubits}
    made = circuit.copy_empty_like()

    def barrier(qubits: set[Qubit], label: str) -> list[CircuitInstruction]:
        ordered = [each for each in circuit.qubits if each in qubits]
        return [CircuitInstruction(Barrier(len(ordered), label), ordered)] if ordered else []

    for level in range(len(layers) + 1):
        steps = between[level]
        if gates := layers.get(level):
            twirled |= (active := {qubit for each in gates for qubit in each.qubits})
            bound = barrier(twirled, _BOUND)
            steps = [*steps, *barrier(twirled - active, IDLE), *bound, *gates, *bound]
        for each in steps:
            made._append(each)
    for each in final:
        made._append(each)
    return made
