"""Works out what circuits need of a device."""

from collections.abc import Iterable, Sequence
from contextlib import suppress

from qiskit import QuantumCircuit
from qiskit.circuit import CircuitError, Gate

from .._wire import Json
from ..queueing import Needs
from ..views import Device
from .natives import is_offered
from .target import GATES, UNRESTRICTED

_LISTED = frozenset(each.name for each in UNRESTRICTED.instructions)


def needs_of(circuit: QuantumCircuit) -> Needs:
    return {"qubits": circuit.num_qubits, "gates": sorted(_names(circuit))}


def _names(circuit: QuantumCircuit) -> set[str]:
    """Those that a device may list, of its instructions and of all that are inside its blocks and its own gates."""
    counted = circuit.count_ops().keys()
    names = set(counted & _LISTED)
    if compound := counted - GATES.keys() - {"barrier"}:
        for operation in (each.operation for each in circuit.data if each.name in compound):
            is_homemade = type(operation) is Gate and operation.definition is not None
            if is_offered(operation) and not is_homemade:
                names.add(operation.name)
                continue
            with suppress(CircuitError):  # A gate may have no definition while a loop's variable is unbound.
                for inner in getattr(operation, "blocks", None) or [getattr(operation, "definition", None)]:
                    names |= _names(inner) if inner else set()
    return names


def placement(of_circuits: Iterable[Needs], devices: Sequence[Device]) -> Json:
    """The rules by which a session chooses one of these devices for a batch.

    Nothing is asked that no device has, since a device leaves out idle qubits, and may translate gates that it lacks.
    """
    qubits, gates = 0, set[str]()
    for each in of_circuits:
        qubits, gates = max(qubits, each["qubits"]), gates.union(each["gates"])
    needs: Needs = {"qubits": min(qubits, max(device.size for device in devices)), "gates": sorted(gates)}
    for fewer in sorted(gates & _LISTED), []:
        if not any(device.has(needs) for device in devices):
            needs["gates"] = fewer
    return {"needs": needs, "unfit": [device.name for device in devices if not device.has(needs)]}
