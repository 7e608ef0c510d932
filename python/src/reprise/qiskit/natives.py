"""A device's own gates, which are not among Qiskit's standard ones.

A circuit's text names each such gate, and defines it if it can. The device runs its own gate only where that does what
the definition says, so a researcher's gate that merely shares its name keeps its meaning.
"""

import re
from collections.abc import Iterable, Iterator, Sequence
from contextlib import contextmanager
from contextvars import ContextVar

from qiskit import QuantumCircuit
from qiskit.circuit import Gate, Operation, Parameter
from qiskit.circuit.library import get_standard_gate_name_mapping
from qiskit.exceptions import QiskitError
from qiskit.quantum_info import Operator
from qiskit.transpiler import Target

_STANDARD = get_standard_gate_name_mapping()
# A listing gives these names a meaning of its own.
_RESERVED = _STANDARD.keys() | {"barrier", "unitary"}
_NAME = re.compile(r"[A-Za-z]\w*", re.ASCII)
# A wider gate's matrix takes too long to compare.
_MAX_WIDTH = 6

_offered: ContextVar[frozenset[str]] = ContextVar("offered", default=frozenset())


@contextmanager
def offered(names: Iterable[str]) -> Iterator[None]:
    """The circuits that are exported meanwhile are for devices with instructions of these names."""
    token = _offered.set(frozenset(name for name in names if _is_own_name(name)))
    try:
        yield
    finally:
        _offered.reset(token)


def is_offered(operation: Operation) -> bool:
    return isinstance(operation, Gate) and operation.name in _offered.get()


def _is_own_name(name: str) -> bool:
    return name not in _RESERVED and bool(_NAME.fullmatch(name))


def is_own(name: str, operation: Operation | type) -> bool:
    """Whether an entry of a target is a gate of the device's own, which takes any angles."""
    if not (isinstance(operation, Gate) and operation.name == name and _is_own_name(name)):
        return False
    free = {each for each in operation.params if isinstance(each, Parameter)}
    return len(free) == len(operation.params) and 0 < operation.num_qubits <= _MAX_WIDTH


class Natives:
    """Makes a backend's own gates for one circuit."""

    def __init__(self, target: Target) -> None:
        self._target = target
        self.are_used = False

    def gate(self, name: str, params: Sequence[float], definition: QuantumCircuit | None) -> Gate | None:
        """Returns None if the backend has no such gate, or if its gate does something else than the definition."""
        if name not in self._target or not is_own(name, listed := self._target.operation_from_name(name)):
            return None
        holder = QuantumCircuit(listed.num_qubits)
        holder.append(listed, holder.qubits)
        gate = holder.assign_parameters(dict(zip(listed.params, params, strict=True))).data[0].operation
        if definition is not None and not _may_equal(gate, definition):
            return None
        self.are_used = True
        return gate


def _may_equal(gate: Gate, definition: QuantumCircuit) -> bool:
    own, meant = _matrix(gate), _matrix(definition)
    if own is None or meant is None:  # Both may be made of other gates of the device's.
        return own is meant and gate.definition is not None
    return bool(own.equiv(meant, rtol=0, atol=1e-9))


def _matrix(of: Gate | QuantumCircuit) -> Operator | None:
    try:
        return Operator(of)
    except QiskitError:
        return None
