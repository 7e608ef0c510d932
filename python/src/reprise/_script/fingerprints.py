"""Tells values apart: two with different hashes differ. It takes ``reach`` to show that two are the same."""

import dataclasses
import hashlib
import sys
from argparse import Namespace
from collections import deque
from collections.abc import Callable, Mapping
from datetime import date, time, timedelta
from enum import Enum
from functools import partial
from numbers import Number
from pathlib import PurePath
from types import BuiltinFunctionType, FunctionType, ModuleType, SimpleNamespace
from typing import Any

from . import host

_MAX_DEPTH, _MAX_COPIED_BYTES = 12, 1 << 20


def fingerprint(value: Any, of_text: Callable[[str], str] | None = None, within: tuple[int, ...] = ()) -> bytes:
    """``of_text`` is for a step's arguments. Their arrays count only by shape, as parts of one may be unset."""
    parts = [type(value).__qualname__.encode()]
    if isinstance(value, bytes | bytearray):
        parts.append(bytes(value))
    elif isinstance(value, int):
        parts.append(hex(value).encode())
    elif isinstance(value, float | complex | str):
        parts.append(ascii(of_text(value) if of_text and isinstance(value, str) else value).encode())
    elif of_text and isinstance(value, PurePath) and value.is_absolute():
        parts.append(ascii(of_text(str(value))).encode())
    elif type(value).__module__ == "numpy" and hasattr(value, "dtype") and not value.dtype.hasobject:
        parts.append(f"{value.dtype.str} {value.shape}".encode())
        if of_text and value.ndim:
            return hashlib.sha256(b"\0".join(parts)).digest()
        if value.nbytes > _MAX_COPIED_BYTES:
            whole = hashlib.sha256(b"\0".join([*parts, b""]))
            whole.update(sys.modules["numpy"].ascontiguousarray(value).view("u1"))
            return whole.digest()
        parts.append(value.tobytes())
    elif len(within) < _MAX_DEPTH and id(value) not in within:
        items = [fingerprint(each, of_text, (*within, id(value))) for each in _contents(value)]
        parts += sorted(items) if isinstance(value, set | frozenset) else items
    return hashlib.sha256(b"\0".join(parts)).digest()


def variables_of(module: str) -> Mapping[str, Any]:
    """Leaves a lazy module unloaded."""
    found = sys.modules.get(module)
    return object.__getattribute__(found, "__dict__") if issubclass(type(found), ModuleType) else {}


def is_own_module(name: str) -> bool:
    """A notebook's has no file."""
    source = variables_of(name).get("__file__")
    return host.is_own(source) if isinstance(source, str) else name == "__main__" and bool(host.SETTING)


def is_instance(value: object, module: str, *names: str) -> bool:
    return any(isinstance(value, getattr(sys.modules.get(module), name, ())) for name in names)


def _contents(value: Any) -> Any:
    """Returns what makes up a value, or nothing if only its type can be compared."""
    if isinstance(value, list | tuple | set | frozenset | deque):
        return value
    if isinstance(value, dict):
        return value.items()
    if isinstance(value, type | FunctionType | BuiltinFunctionType):
        return [value.__qualname__]
    if dataclasses.is_dataclass(value):
        return [getattr(value, each.name, None) for each in dataclasses.fields(value)]
    if isinstance(value, Number | Enum | range | date | time | timedelta):
        return [str(value)]
    if isinstance(value, PurePath):  # A resume may run in another folder.
        return [value.suffix and value.name]
    if isinstance(value, partial):
        return value.func, value.args, value.keywords
    is_plain = isinstance(value, SimpleNamespace | Namespace) or is_own_module(type(value).__module__)
    return _of_libraries(value) or ([getattr(value, "__dict__", None)] if is_plain else [])


def _of_libraries(value: Any) -> list[Any]:
    if is_instance(value, "numpy", "ndarray"):
        return [value.tolist()]
    if is_instance(value, "pandas", "DataFrame", "Series"):
        return [value.to_numpy(), *map(list, value.axes)]
    if is_instance(value, "scipy.sparse", "sparray", "spmatrix"):
        return [value.shape, value.nonzero(), value.tocoo().data]
    if is_instance(value, "pyscf.gto", "Mole"):
        return [value.atom, value.unit, value.basis, value.charge, value.spin]
    if is_instance(value, "qiskit.circuit", "ParameterExpression") or is_instance(
        value, "qiskit.quantum_info", "Pauli"
    ):
        return [str(value)]
    if is_instance(value, "qiskit.quantum_info", "SparsePauliOp"):
        return [value.to_list()]
    if is_instance(value, "qiskit.quantum_info", "Statevector", "DensityMatrix", "Operator"):
        return [value.data]
    if is_instance(value, "qiskit.circuit", "QuantumCircuit"):
        return [value.num_qubits, *(_instruction(value, each) for each in value.data)]
    return []


def _instruction(circuit: Any, each: Any) -> tuple[Any, ...]:
    """A gate that was made of an unnamed circuit has a global counter in its name."""
    name = each.operation.definition if each.name.startswith("circuit-") else each.name
    return name, each.params, [circuit.find_bit(bit).index for bit in (*each.qubits, *each.clbits)]
