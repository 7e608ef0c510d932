"""Finds the classical bits that a circuit's instructions may read."""

from collections.abc import Iterator

from qiskit.circuit import CircuitInstruction, ClassicalRegister, Clbit
from qiskit.circuit.classical import expr


def bits_read(instruction: CircuitInstruction) -> Iterator[Clbit]:
    """Qiskit does not list among an instruction's own bits those of its condition, or of its blocks' conditions."""
    if instruction.name == "measure":
        return
    yield from instruction.clbits
    if instruction.name == "store":
        yield from _bits_in(instruction.operation.lvalue)
        yield from _bits_in(instruction.operation.rvalue)
    elif instruction.is_control_flow():
        operation = instruction.operation
        yield from _bits_in(getattr(operation, "condition", None) or getattr(operation, "target", None))
        for block in operation.blocks:
            for each in block.data:
                yield from bits_read(each)


def _bits_in(value: object) -> Iterator[Clbit]:
    if isinstance(value, Clbit):
        yield value
    elif isinstance(value, ClassicalRegister):
        yield from value
    elif isinstance(value, tuple):
        yield from _bits_in(value[0])
    elif isinstance(value, expr.Expr):
        for each in expr.iter_vars(value):
            yield from _bits_in(each.var)
