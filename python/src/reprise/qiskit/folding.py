"""Amplifies the noise of gates on several qubits, by running each as itself, its inverse and itself again."""

from collections.abc import Iterable, Iterator

import numpy as np
from qiskit import QuantumCircuit
from qiskit.circuit import CircuitInstruction

from .controls import as_meant
from .definitions import definition_of
from .errors import CannotRun
from .target import GATES

# As many as a circuit may have operations.
_MAX_GATES = 500_000
# A device that has one of these gates would make its inverse of several, with more noise than a fold stands for.
# So it is inverted by gates before and after it, on its first qubit and perhaps its second.
_INVERTED_BETWEEN = {
    "iswap": (["z"], ["z"]),
    "dcx": (["h", "h"], ["h", "h"]),
    "cs": (["x"], ["x", "sdg"]),
    "csdg": (["x"], ["x", "s"]),
    "csx": (["x"], ["x", "sxdg"]),
}


def is_entangling(each: CircuitInstruction) -> bool:
    return len(each.qubits) > 1 and each.is_standard_gate()


def written_out(instructions: Iterable[CircuitInstruction]) -> Iterator[CircuitInstruction]:
    """Replaces the gates on several qubits that are not standard with their definitions."""
    for each in instructions:
        if each.is_control_flow():
            if any(is_entangling(inner) for block in each.operation.blocks for inner in written_out(block.data)):
                raise CannotRun(f"gates on several qubits inside {each.name} can be neither folded nor twirled")
            yield each
        elif len(each.qubits) < 2 or each.is_standard_gate() or each.is_directive():
            yield each
        else:
            yield from written_out(_definition(each))


def _definition(each: CircuitInstruction) -> Iterator[CircuitInstruction]:
    operation = as_meant(each.operation)
    try:
        inner = definition_of(operation)
        bits = dict(zip([*inner.qubits, *inner.clbits], [*each.qubits, *each.clbits], strict=True))
    except Exception as error:  # It may have none, or its own code may need numbers.
        raise CannotRun(f"{each.name} can be neither folded nor twirled as it is; transpile the circuit") from error
    for step in inner.data:
        yield step.replace(qubits=[bits[bit] for bit in step.qubits], clbits=[bits[bit] for bit in step.clbits])


def folded(
    circuit: QuantumCircuit, factor: float, amplifier: str, random: np.random.Generator, native: bool = True
) -> tuple[QuantumCircuit, float]:
    """Also returns the factor that it has reached, which is the nearest that whole folds allow."""
    instructions = list(written_out(circuit.data))
    gates = [n for n, each in enumerate(instructions) if is_entangling(each)]
    if not gates:  # Any multiple of no noise is none.
        return circuit, factor
    if factor * len(gates) > _MAX_GATES:
        raise CannotRun(f"a noise factor of {factor:g} gives circuit {circuit.name!r} over {_MAX_GATES:,} gates")
    folds = round((factor - 1) * len(gates) / 2)
    of_all, further = divmod(folds, len(gates))
    if amplifier == "gate_folding":
        random.shuffle(gates)
    once_more = set((gates[::-1] if amplifier == "gate_folding_back" else gates)[:further])
    longer = circuit.copy_empty_like()
    for n, each in enumerate(instructions):
        longer._append(each)
        if is_entangling(each) and (times := of_all + (n in once_more)):
            for steps in [_inverse(each, native), [each]] * times:
                longer.barrier(each.qubits)  # A provider's compiler would cancel the pair.
                for step in steps:
                    longer._append(step)
    return longer, 1 + 2 * folds / len(gates)


def _inverse(gate: CircuitInstruction, native: bool) -> list[CircuitInstruction]:
    if not native or gate.name not in _INVERTED_BETWEEN:
        return [CircuitInstruction(gate.operation.inverse(), gate.qubits)]
    before, after = (
        [CircuitInstruction(GATES[name], [qubit]) for name, qubit in zip(names, gate.qubits, strict=False)]
        for names in _INVERTED_BETWEEN[gate.name]
    )
    return [*before, gate, *after]
