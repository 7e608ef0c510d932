"""Writes out the passes of a loop whose variable Qiskit's exporter would get wrong."""

import re
from uuid import uuid4

from qiskit import QuantumCircuit
from qiskit.circuit import (
    BreakLoopOp,
    CircuitInstruction,
    ContinueLoopOp,
    ForLoopOp,
    IfElseOp,
    Parameter,
    ParameterExpression,
)
from qiskit.circuit.classical import expr, types

from .binding import bindable, instructions_of
from .errors import CannotRun

_MOST_OPERATIONS = 500_000  # What a simulated device takes.
# The exporter may drop the brackets of a power, or of a divisor that is not a whole number.
_NEEDS_BRACKETS = re.compile(r"\*\*|/(?!\d+\b(?!\.))")
# It prints pi / 2**i well, and Qiskit's own arithmetic would overflow in it.
_PLAIN_POWER = re.compile(r"(-?[\d.]+(e-?\d+)?[*/])?\(?\d+\*\*[a-zA-Z_]\w*\)?")


def exportable_loop(loop: ForLoopOp) -> ForLoopOp:
    indices, variable, body = loop.params
    if isinstance(variable, Parameter) and any(_misprinted(step, variable) for step in instructions_of(body)):
        return _unrolled(loop)
    # Qiskit 2.5 exports a descending range with two passes too many. It exports a list correctly.
    if isinstance(indices, range) and indices.step < 0:
        return ForLoopOp(tuple(indices), variable, body)
    return loop


def _misprinted(instruction: CircuitInstruction, variable: Parameter) -> bool:
    """A gate that is not standard gets an angle's expression twice: in its definition, and in its call."""
    return not instruction.is_control_flow() and any(
        isinstance(angle, ParameterExpression)
        and variable in angle.parameters
        and (not instruction.is_standard_gate() or _needs_brackets(angle))
        for angle in instruction.params
    )


def _needs_brackets(angle: ParameterExpression) -> bool:
    """A variable's own name could read as a number or an operator."""
    text = str(angle.subs({each: Parameter(f"v{each.uuid.hex}") for each in angle.parameters}))
    return bool(_NEEDS_BRACKETS.search(text)) and not _PLAIN_POWER.fullmatch(text)


def _jumps(body: QuantumCircuit) -> set[str]:
    """Which of `break_loop` and `continue_loop` a loop's body has, apart from those of inner loops."""
    jumps = {each.name for each in body.data if isinstance(each.operation, BreakLoopOp | ContinueLoopOp)}
    for instruction in body.data:
        if instruction.is_control_flow() and instruction.name not in ("for_loop", "while_loop"):
            jumps = jumps.union(*map(_jumps, instruction.operation.blocks))
    return jumps


def _unrolled(loop: ForLoopOp) -> ForLoopOp:
    """Each pass is a loop of its own, so that it keeps its variables and `continue` ends it."""
    indices, variable, body = loop.params
    if len(indices) * sum(1 for _ in instructions_of(body)) > _MOST_OPERATIONS:
        raise CannotRun(f"the loop over {variable.name} has more than {_MOST_OPERATIONS:,} operations")
    passes = body.copy_empty_like(vars_mode="drop")
    passes.global_phase = 0
    for captured in body.iter_captures():
        passes.add_capture(captured)
    jumps = _jumps(body)
    # A provider's backend takes no variables, so passes that need no loop of their own share one, which `break` ends.
    shared = jumps == {"break_loop"} and not body.num_declared_vars and not body.num_declared_stretches
    counted = "break_loop" in jumps and not shared
    begun = passes.add_var(uuid4().hex, expr.lift(0, types.Uint(2))) if counted else None
    for index in indices:
        one = bindable(body).assign_parameters({variable: index})
        if shared:
            for instruction in one.data:
                passes.append(instruction, copy=False)
        elif begun is None:
            passes.append(ForLoopOp((0,), None, one), passes.qubits, passes.clbits, copy=False)
        else:
            _append_breakable(passes, one, begun)
    return ForLoopOp((0,), None, passes)


def _append_breakable(passes: QuantumCircuit, one: QuantumCircuit, begun: expr.Var) -> None:
    """The pass's loop begins a second time unless it is left by `break`, which must end the later passes too."""
    counted = one.copy_empty_like()
    counted.add_capture(begun)
    counted.store(begun, expr.add(begun, 1))
    _break_if(counted, expr.equal(begun, 2))
    for instruction in one.data:
        counted.append(instruction, copy=False)
    passes.store(begun, 0)
    passes.append(ForLoopOp((0, 1), None, counted), passes.qubits, passes.clbits, copy=False)
    _break_if(passes, expr.equal(begun, 1))


def _break_if(circuit: QuantumCircuit, condition: expr.Expr) -> None:
    leave = QuantumCircuit(circuit.qubits, circuit.clbits)
    leave.append(BreakLoopOp(leave.num_qubits, leave.num_clbits), leave.qubits, leave.clbits)
    circuit.append(IfElseOp(condition, leave), circuit.qubits, circuit.clbits, copy=False)
