"""Rewrites classical expressions so that their OpenQASM means what they mean in Qiskit."""

from collections.abc import Collection
from typing import Any

from qiskit.circuit import ClassicalRegister, Store
from qiskit.circuit.classical import expr, types

from .errors import CannotRun


def exportable_expression(node: Any, moved: Collection[ClassicalRegister]) -> Any:
    """Takes a condition or a switch's value too. The exporter would look a moved register up by its name."""
    if isinstance(node, expr.Expr):
        used = [each.var for each in expr.iter_vars(node)]
    else:
        used = [node[0] if isinstance(node, tuple) else node]
    for register in used:
        if isinstance(register, ClassicalRegister) and register in moved:
            raise CannotRun(
                f"a block uses its register {register.name!r}, which is not the circuit's own; "
                "build the block on the circuit's registers, as `with circuit.if_test(...)` does"
            )
    return _with_widths(node)


def exportable_store(store: Store, moved: Collection[ClassicalRegister]) -> Store:
    value = exportable_expression(store.rvalue, moved)
    if isinstance(value, expr.Cast) and value.type.kind is types.Bool:
        value = expr.Cast(value.operand, value.type)  # Unless it is written out, a bit takes the lowest bit.
    return Store(exportable_expression(store.lvalue, moved), value)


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
