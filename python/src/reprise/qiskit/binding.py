"""Qiskit 2.5 binds a gate that is not standard in place if it is inside a block, so all copies get the last value."""

from collections.abc import Iterator

from qiskit import QuantumCircuit
from qiskit.circuit import CircuitInstruction

from .errors import CannotRun


def instructions_of(circuit: QuantumCircuit) -> Iterator[CircuitInstruction]:
    """With those inside its blocks."""
    for instruction in circuit.data:
        yield instruction
        if instruction.is_control_flow():
            for block in instruction.operation.blocks:
                yield from instructions_of(block)


def bindable(circuit: QuantumCircuit) -> QuantumCircuit:
    """The circuit, to be bound once. Its blocks share no gate with the original's."""
    return _copied(circuit) if circuit.has_control_flow_op() else circuit


def _copied(circuit: QuantumCircuit) -> QuantumCircuit:
    copied = circuit.copy_empty_like()
    for instruction in circuit.data:
        if instruction.is_control_flow():
            operation = instruction.operation
            instruction = instruction.replace(operation.replace_blocks([_copied(each) for each in operation.blocks]))
        elif not instruction.is_standard_gate() and instruction.is_parameterized():
            _check(instruction)
            instruction = instruction.replace(instruction.operation.copy())
        copied.append(instruction, copy=False)
    return copied


def check_bindings(circuit: QuantumCircuit) -> None:
    if circuit.has_control_flow_op():
        for instruction in instructions_of(circuit):
            if not instruction.is_standard_gate() and not instruction.is_control_flow():
                _check(instruction)


def _check(instruction: CircuitInstruction) -> None:
    pairs = zip(instruction.params, getattr(instruction.operation, "params", ()), strict=False)  # A Clifford has none.
    if any(isinstance(held, float) and held != given for given, held in pairs):
        raise CannotRun(
            f"Qiskit gave the gate {instruction.name!r} in a block the parameters of another copy of this circuit; "
            "build the circuit anew, and transpile it before you bind it, or give the values to a primitive"
        )
