"""Qiskit's OpenQASM 3 exporter, with what it would get wrong written another way first."""

import re
from typing import Any

from qiskit import QuantumCircuit, qasm3
from qiskit.circuit import ControlFlowOp, ForLoopOp, IfElseOp, Store, SwitchCaseOp, WhileLoopOp
from qiskit.circuit.classical import expr, types

_INT_BITS = 63


def dumps(circuit: QuantumCircuit) -> str:
    switched = [0]
    text: str = qasm3.dumps(_exportable(circuit, switched), allow_aliasing=True)
    if max(switched) > _INT_BITS:  # A switch's value goes through a plain int.
        text = re.sub(r"^(\s*)int (switch_dummy\w*);$", rf"\1uint[{max(switched)}] \2;", text, flags=re.MULTILINE)
    return text


def _exportable(circuit: QuantumCircuit, switched: list[int]) -> QuantumCircuit:
    """Adds the width of each switch's value to switched."""
    if not circuit.has_control_flow_op() and "store" not in circuit.count_ops():
        return circuit
    fixed = circuit.copy_empty_like()
    for instruction in circuit.data:
        operation = instruction.operation
        if isinstance(operation, ControlFlowOp):
            operation = operation.replace_blocks([_exportable(block, switched) for block in operation.blocks])
        if isinstance(operation, ForLoopOp):
            indices, variable, body = operation.params
            # Qiskit 2.5 exports a descending range with two passes too many. It exports a list correctly.
            if isinstance(indices, range) and indices.step < 0:
                operation = ForLoopOp(tuple(indices), variable, body)
        elif isinstance(operation, IfElseOp | WhileLoopOp):
            operation.condition = _with_widths(operation.condition)
        elif isinstance(operation, SwitchCaseOp):
            switched.append(getattr(expr.lift(operation.target).type, "width", 1))
            operation = SwitchCaseOp(_with_widths(operation.target), operation.cases_specifier())
        elif isinstance(operation, Store):
            operation = Store(_with_widths(operation.lvalue), _with_widths(operation.rvalue))
        fixed.append(instruction.replace(operation=operation))
    return fixed


def _with_widths(node: Any) -> Any:
    """The exporter leaves out the widths of literals and of implicit casts, on which a result's wrapping depends."""
    if isinstance(node, expr.Cast):
        return expr.Cast(_with_widths(node.operand), node.type, implicit=node.implicit)
    if isinstance(node, expr.Index):
        return expr.Index(_with_widths(node.target), _with_widths(node.index), node.type)
    if not isinstance(node, expr.Unary | expr.Binary):
        return node
    wraps = node.type.kind is types.Uint
    first = _with_widths(node.operand if isinstance(node, expr.Unary) else node.left)
    if wraps:
        first = expr.Cast(first, node.type)
    if isinstance(node, expr.Unary):
        rebuilt = expr.Unary(node.op, first, node.type)
    else:
        rebuilt = expr.Binary(node.op, first, _with_widths(node.right), node.type)
    return expr.Cast(rebuilt, node.type) if wraps else rebuilt
