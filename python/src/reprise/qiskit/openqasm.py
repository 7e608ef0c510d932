"""Qiskit's OpenQASM 3 exporter, with what it would get wrong written another way first."""

import re

from qiskit import QuantumCircuit
from qiskit.circuit import Clbit, ControlFlowOp, ForLoopOp, IfElseOp, Store, SwitchCaseOp, WhileLoopOp
from qiskit.circuit.classical import expr

from .expressions import exportable_expression, exportable_store
from .loops import exportable_loop
from .names import anonymous_text
from .plain import plain_text

_INT_BITS = 63


def dumps(circuit: QuantumCircuit) -> str:
    if plain := plain_text(circuit):
        return plain
    switched = [0]
    text = anonymous_text(_exportable(circuit, circuit.clbits, circuit, switched))
    if max(switched) > _INT_BITS:  # A switch's value goes through a plain int, which nothing else is declared as.
        text = re.sub(r"^int (\w+);$", rf"uint[{max(switched)}] \1;", text, flags=re.MULTILINE)
    return text


def _exportable(block: QuantumCircuit, bits: list[Clbit], whole: QuantumCircuit, switched: list[int]) -> QuantumCircuit:
    """The block's classical bits stand for those bits of the whole circuit. Adds each switch's width to switched."""
    if not block.has_control_flow_op() and "store" not in block.count_ops():
        return block
    places = dict(zip(block.clbits, bits, strict=False))
    moved = [
        register
        for register in block.cregs
        if register not in whole.cregs or any(places[bit] != bit for bit in register)
    ]
    fixed = block.copy_empty_like()
    for instruction in block.data:
        operation = instruction.operation
        if isinstance(operation, ControlFlowOp):
            inner = [places[bit] for bit in instruction.clbits]
            operation = operation.replace_blocks([_exportable(b, inner, whole, switched) for b in operation.blocks])
        if isinstance(operation, ForLoopOp):
            operation = exportable_loop(operation)
        elif isinstance(operation, IfElseOp | WhileLoopOp):
            operation.condition = exportable_expression(operation.condition, moved)
        elif isinstance(operation, SwitchCaseOp):
            switched.append(getattr(expr.lift(operation.target).type, "width", 1))
            operation = SwitchCaseOp(exportable_expression(operation.target, moved), operation.cases_specifier())
        elif isinstance(operation, Store):
            operation = exportable_store(operation, moved)
        fixed.append(instruction.replace(operation=operation))
    return fixed
