"""What a researcher's own class says that a gate does."""

from collections.abc import Iterator
from contextlib import suppress
from typing import Any

from qiskit import QuantumCircuit
from qiskit.circuit import Gate, Instruction
from qiskit.circuit.library import get_standard_gate_name_mapping
from qiskit.quantum_info import Operator

from .._script.edition import refuse
from .binding import instructions_of
from .errors import CannotRun

_STANDARD = [each.base_class for each in get_standard_gate_name_mapping().values() if isinstance(each, Gate)]


def definition_of(operation: Instruction) -> Any:
    """A gate's code may set its definition, and then fail for want of a number. The half that it made is not kept."""
    try:
        return operation.definition
    except Exception:
        operation._definition = None
        raise


def is_redefined(kind: type[Gate]) -> bool:
    return not str(kind._define.__module__).startswith("qiskit.")


def check_subclasses(circuit: QuantumCircuit) -> None:
    """Qiskit takes a subclass of a standard gate for that gate, whatever its own definition says."""
    # To look at each gate of a circuit is slow, and few programs have such a class.
    if kinds := tuple(each for kind in _STANDARD for each in _subclasses(kind) if is_redefined(each)):
        for gate in _gates_in(circuit):
            if isinstance(gate, kinds) and gate._standard_gate is not None and not _agrees_with_its_base(gate):
                problem = (
                    f"{type(gate).__name__} would run as the standard gate {gate.name!r}, and not as it is defined"
                )
                refuse(CannotRun(f"{problem}; derive it from Gate"), since=2)


def _subclasses(kind: type[Gate]) -> Iterator[type[Gate]]:
    for each in kind.__subclasses__():
        yield each
        yield from _subclasses(each)


def _gates_in(circuit: QuantumCircuit) -> Iterator[Instruction]:
    for each in instructions_of(circuit):
        yield each.operation
        if type(each.operation) in (Gate, Instruction) and each.operation.definition is not None:
            yield from _gates_in(each.operation.definition)


def _agrees_with_its_base(gate: Gate) -> bool:
    """Is false if that takes numbers which the gate lacks."""
    with suppress(Exception):
        base = QuantumCircuit(gate.num_qubits)
        base._append_standard_gate(gate._standard_gate, base.qubits, gate.params)
        return bool(Operator(definition_of(gate)).equiv(base))
    return False
