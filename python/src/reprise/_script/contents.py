"""Says what makes up an object: all of it, less the caches and counters in which equal objects differ."""

import copyreg
import io
import os
import re
import sys
from functools import cached_property
from pathlib import PurePath
from types import BuiltinFunctionType, MappingProxyType, MethodType
from typing import Any

from .fingerprints import is_instance, is_own_module

# A result does not depend on what these hold.
_TOOLS = {
    "_thread": ("LockType", "RLock"),
    "threading": ("Semaphore", "Condition", "Barrier"),
    "logging": ("Logger", "Handler"),
    "random": ("SystemRandom",),
    "concurrent.futures": ("Executor",),
    "multiprocessing.pool": ("Pool",),
    "multiprocessing.synchronize": ("SemLock",),
    "os": ("_Environ",),
    "socket": ("socket",),
    "ssl": ("SSLContext",),
    "httpcore": ("ConnectionPool",),
    "tqdm.std": ("tqdm",),
    "reprise.client": ("Client",),
    "reprise._transport": ("Transport",),
}
_VIEWS: tuple[type[Any], ...] = (MappingProxyType, type({}.keys()), type({}.values()), type({}.items()))
_CIRCUIT_NUMBER = re.compile(r"(?<=circuit)[-_\d]+")

homes: list[str] = []
"""The script's folder and its first working folder, which a resume has elsewhere."""
_PACKAGES = os.getenv("REPRISE_PACKAGES")
"""The folder of the script's own packages, which differs on each machine and after each reboot."""


def movable() -> list[str]:
    """Returns the folders whose paths follow them."""
    return [*homes, _PACKAGES] if _PACKAGES else homes


def portable(text: str) -> str:
    """Writes a path within one of those from there."""
    if _PACKAGES and text.startswith(_PACKAGES) and _ends_at(text, len(_PACKAGES)):
        return "\1" + text[len(_PACKAGES) :]
    for home in homes:
        if text.startswith(home) and _ends_at(text, len(home)):
            return "\0" + text[len(home) :]
    return text


def _ends_at(path: str, length: int) -> bool:
    return path[length : length + 1] in ("", os.sep)


def contents(value: Any) -> Any:
    """Raises an exception, as pickle does, if only a part can be seen."""
    if isinstance(value, MethodType):
        return value.__func__, value.__self__
    if isinstance(value, BuiltinFunctionType):
        return value.__qualname__, value.__self__
    if isinstance(value, property):
        return value.fget, value.fset
    if isinstance(value, cached_property):
        return value.func
    if isinstance(value, classmethod | staticmethod):
        return value.__func__
    if isinstance(value, PurePath):
        return str(value)
    if isinstance(value, _VIEWS):
        return dict(value) if isinstance(value, MappingProxyType) else list(value)
    if all(each.__module__ in ("abc", "typing") or is_own_module(each.__module__) for each in type(value).__mro__[:-1]):
        return object.__getstate__(value)  # Its own way of pickling may leave something out.
    if any(is_instance(value, module, *names) for module, names in _TOOLS.items()):
        return None
    if isinstance(value, io.IOBase) and (value.closed or not value.readable()):
        return None
    return _of_libraries(value) or _pickled(value)


def symbols(value: Any) -> list[Any]:
    if is_instance(value, "qiskit.circuit", "ParameterExpression"):
        return sorted(value.parameters, key=str)
    return list(value) if is_instance(value, "qiskit.circuit", "ParameterVector") else []


def _pickled(value: Any) -> Any:
    reduce = copyreg.dispatch_table.get(type(value))
    recipe = reduce(value) if reduce else value.__reduce_ex__(4)
    if isinstance(recipe, str):
        return recipe
    make, arguments, state, items, pairs = (*recipe, None, None, None)[:5]
    if isinstance(state, dict):
        cached = [key for key in state if isinstance(getattr(type(value), str(key), None), cached_property)]
        state = _without(state, *cached)
    own = getattr(value, "__dict__", None) if is_own_module(type(value).__module__) else None
    return make, arguments, state, list(items or ()), list(pairs or ()), own


def _without(fields: dict[str, Any], *names: str) -> dict[str, Any]:
    return {key: each for key, each in fields.items() if key not in names}


def _of_libraries(value: Any) -> list[Any]:
    if is_instance(value, "reprise.session", "Session"):
        return [value._other_job, value._tag, value._position]
    if is_instance(value, "reprise.job", "Job"):
        return [value.id]
    if is_instance(value, "reprise.qiskit.backend", "RepriseBackend"):
        return [value._device, value._session_options, value._seconds, value._move, value.held, value.options]
    if is_instance(value, "numpy", "vectorize"):
        return [_without(vars(value), "_ufunc")]
    if is_instance(value, "numpy.ma", "MaskedArray"):
        return [value.data, value.mask, value.fill_value]
    if is_instance(value, "pyscf.gto", "Mole"):
        return [_without(vars(value), "_enuc", "stdout")]
    if is_instance(value, "cirq", "Circuit"):
        return [list(value.moments), getattr(value, "tags", ())]
    if is_instance(value, "cirq", "Moment"):
        return [value.operations, getattr(value, "tags", ())]
    if is_instance(value, "qiskit.providers.fake_provider", "GenericBackendV2"):
        return [_without(vars(value), "_coupling_map", "_sim")]
    if is_instance(value, "qiskit.transpiler", "Target"):
        return [_without(value.__getstate__(), "coupling_graph", "instruction_durations")]
    if is_instance(value, "numba.core.dispatcher", "Dispatcher"):
        return [value.py_func, value.targetoptions]
    if is_instance(value, "scipy.sparse", "sparray", "spmatrix"):
        return [_without(vars(value), "_has_canonical_format", "_has_sorted_indices")]
    if is_instance(value, "qiskit.circuit", "ParameterExpression", "ParameterVector"):
        return [str(value)]
    if is_instance(value, "qiskit.circuit", "QuantumCircuit"):
        return _circuit(value)
    if is_instance(value, "qiskit.circuit", "Instruction"):
        return _gate(value)
    if is_instance(value, "qiskit_aer.noise", "QuantumError"):
        return [_without(vars(value), "_id")]
    return []


def _circuit(circuit: Any) -> list[Any]:
    def places(bits: Any) -> list[int]:
        return [circuit.find_bit(bit).index for bit in bits]

    found = [_CIRCUIT_NUMBER.sub("", circuit.name), circuit.num_qubits, circuit.num_clbits, circuit.global_phase]
    found += [
        circuit.metadata,
        circuit.layout,
        [(each.name, places(each)) for each in (*circuit.qregs, *circuit.cregs)],
    ]
    for each in circuit.data:
        is_standard = hasattr(each, "is_standard_gate") and each.is_standard_gate()
        found += [each.name, each.params, each.label] if is_standard else [each.operation]
        found.append(places((*each.qubits, *each.clbits)))
    return found


def _gate(gate: Any) -> list[Any]:
    """A class with a rule for its definition works that out when it is first read."""
    has_rule = type(gate)._define is not sys.modules["qiskit.circuit"].Instruction._define
    fields = _without(vars(gate), "_name", "_definition")
    return [_CIRCUIT_NUMBER.sub("", gate.name), fields, None if has_rule else gate._definition]
