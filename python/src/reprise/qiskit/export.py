"""Turns a circuit into a command."""

import json
from copy import deepcopy
from dataclasses import replace

import numpy as np
from qiskit import QuantumCircuit, qasm3
from qiskit.circuit import CircuitError

from .._wire import Json, encode_json
from ..session import Command
from .binding import check_bindings
from .errors import CannotRun
from .needs import needs_of
from .openqasm import dumps

_METADATA_BYTES = 64 << 10

IN_PLACE_MARK = "\n// Keep each qubit in its place.\n"
"""Asks a device to fail a circuit rather than route it."""


def in_place(command: Command) -> Command:
    return replace(command, program=str(command.program).replace("\n", IN_PLACE_MARK, 1))


def command_of(circuit: QuantumCircuit, has_slots: bool = False) -> Command:
    """The label holds what is needed to read the outcome, so that any process can retrieve it."""
    if not isinstance(circuit, QuantumCircuit):
        raise TypeError(f"a backend runs QuantumCircuits, not a {type(circuit).__name__}")
    if circuit.num_parameters and not has_slots:
        names = ", ".join(parameter.name for parameter in circuit.parameters[:5])
        raise CannotRun(f"circuit {circuit.name!r} has unbound parameters ({names}); call assign_parameters")
    check_bindings(circuit)
    try:
        text = dumps(circuit)
    except (CircuitError, KeyError) as error:  # Qiskit's compose may leave a nested block so.
        raise CannotRun(f"a block of circuit {circuit.name!r} does not fit its bits or variables ({error})") from error
    except (qasm3.QASM3ExporterError, TypeError) as error:  # The exporter takes an array for an angle.
        raise CannotRun(f"circuit {circuit.name!r} cannot run as it is ({error}); transpile it first") from error
    label: Json = {
        "name": circuit.name,
        "creg_sizes": [[register.name, register.size] for register in circuit.cregs],
        "memory_slots": circuit.num_clbits,
        "needs": needs_of(circuit),  # The backend takes these out.
    }
    if metadata := plain_metadata(circuit):
        label["metadata"] = metadata
    declared = _declaration_order(circuit)
    if declared != sorted(declared):
        label["declared"] = declared
    return Command(text, label=label)


def plain_metadata(circuit: QuantumCircuit) -> Json:
    """A copy of the entries of a circuit's metadata that a label can hold."""
    return deepcopy({key: value for key, value in circuit.metadata.items() if _is_json({key: value})})


def metadata_of(circuit: QuantumCircuit) -> Json:
    """All of a circuit's metadata as it is now. Entries that are not plain may be impossible to copy."""
    return dict(circuit.metadata) | plain_metadata(circuit)


def _is_json(value: object) -> bool:
    """Whether a value is small, and comes back from a job as it went."""
    try:
        text = encode_json(value)
        return len(text) <= _METADATA_BYTES and json.loads(text, parse_int=_int64) == value
    except (TypeError, ValueError, OverflowError):
        return False


def _int64(digits: str) -> int:
    return int(np.int64(int(digits)))


def _declaration_order(circuit: QuantumCircuit) -> list[int]:
    """The index of each classical bit, in the order in which the exporter declares them."""
    places = [circuit.find_bit(bit) for bit in circuit.clbits]
    if any(len(place.registers) > 1 for place in places):
        return [place.index for place in places]
    loose = [place.index for place in places if not place.registers]
    return loose + [circuit.find_bit(bit).index for register in circuit.cregs for bit in register]
