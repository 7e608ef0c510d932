"""Refuses what Qiskit's routing may have got wrong. Once swaps are translated, nothing shows whether it has."""

from collections.abc import Callable
from itertools import dropwhile

from qiskit import QuantumCircuit
from qiskit.circuit import CircuitInstruction, Clbit, Qubit

from .._script.edition import refuse
from .binding import instructions_of
from .errors import CannotRun

_JUMPS = ("break_loop", "continue_loop")


def check_routing(circuit: QuantumCircuit, is_coupled: Callable[[], bool]) -> None:
    """``is_coupled`` says whether the backend has a coupling map. That may take a request, so it is asked last."""
    if (layout := getattr(circuit, "layout", None)) is None or layout.final_layout is None:
        return
    inner = list(instructions_of(circuit)) if circuit.has_control_flow_op() else []
    if any(map(_may_jump_past_swaps, inner)):
        problem = "misplaces qubits in a loop with break or continue"
        advice = "transpile it with an initial_layout and routing_method='none', with all gates on coupled qubits"
    elif any(map(_may_swap_measurements, [circuit, *(block for each in inner for block in _blocks(each))])):
        problem = "can reorder two measurements into one bit"
        advice = "put a barrier between them, or use two bits, and transpile it again"
    else:
        return
    # Without a coupling map, a circuit also gets a final layout if its swaps are optimised away. Its qubits then stay.
    if layout.initial_layout.get_physical_bits() == dict(enumerate(circuit.qubits)) and not is_coupled():
        return
    refuse(CannotRun(f"circuit {circuit.name!r} was routed, and Qiskit's routing {problem}; {advice}"), since=1)


def _blocks(instruction: CircuitInstruction) -> tuple[QuantumCircuit, ...]:
    return instruction.operation.blocks if instruction.is_control_flow() else ()


def _may_jump_past_swaps(loop: CircuitInstruction) -> bool:
    """A loop's swaps are undone at the end of its body, by gates on two qubits that follow its jumps."""
    if loop.name not in ("for_loop", "while_loop"):
        return False
    later = dropwhile(lambda each: each.name not in _JUMPS, instructions_of(_blocks(loop)[0]))
    gates = (each for each in later if not (each.is_control_flow() or each.is_directive() or each.name in _JUMPS))
    return any(len(each.qubits) > 1 for each in gates)


def _may_swap_measurements(block: QuantumCircuit) -> bool:
    """Routing keeps the order on each qubit, and on a bit only around control flow."""
    written = [each.clbits[0] for each in block.data if each.name == "measure"]
    if len(set(written)) == len(written):
        return False
    # For each bit, the qubits that its latest measurement has reached, and those that it has reached through a barrier.
    reached: dict[Clbit, tuple[set[Qubit], set[Qubit]]] = {}
    for each in block.data:
        if each.name == "measure":
            (qubit,), (bit,) = each.qubits, each.clbits
            if bit in reached and qubit not in reached[bit][1] and reached[bit][0] != {qubit}:
                return True
            reached[bit] = {qubit}, set()
            continue
        for bit in each.clbits:
            reached.pop(bit, None)
        for after, fenced in reached.values() if len(each.qubits) > 1 or each.name == "barrier" else ():
            if not after.isdisjoint(each.qubits):
                after.update(each.qubits)
                if each.name == "barrier" or not fenced.isdisjoint(each.qubits):
                    fenced.update(each.qubits)
    return False
