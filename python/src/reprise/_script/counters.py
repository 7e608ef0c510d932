"""Moves the counters after which Qiskit names circuits and registers, as a skipped step would have."""

import sys
from collections import Counter
from collections.abc import Callable, Mapping
from typing import Any

from .hooks import wrap

_CIRCUIT = "circuit"
_REGISTERS = {"q": "QuantumRegister", "c": "ClassicalRegister"}
# The counter behind each prefix of a name.
_COUNTERS = {"q": "q", "a": "q", "c": "c"}

_counts: Counter[str] = Counter()
"""Qiskit does not show those of registers. Until it is imported, these are what it has to catch up with."""
_circuits: Any = None


def now() -> Counter[str]:
    if _circuits:
        _counts[_CIRCUIT] = _circuits.QuantumCircuit.instances
    return _counts.copy()


def of_registers(counts: Counter[str]) -> list[int]:
    return [counts[prefix] for prefix in _REGISTERS]


def registers_between(first: Counter[str], last: Counter[str]) -> set[str]:
    return {f"{prefix}{n}" for prefix, counter in _COUNTERS.items() for n in range(first[counter], last[counter])}


def advance_to(counts: Mapping[str, int]) -> None:
    for prefix, more in (Counter(counts) - now()).items():
        if not _circuits:
            _counts[prefix] += more
        elif prefix == _CIRCUIT:
            _circuits.QuantumCircuit.instances += more
        else:
            for _ in range(more):
                getattr(_circuits, _REGISTERS[prefix])(0)


def _count(_: Callable[..., None], register: Any, *args: Any, **keywords: Any) -> None:
    name = args[1] if len(args) > 1 else keywords.get("name")
    if name is None and register.name[:1] in _COUNTERS and register.name[1:].isdecimal():
        _counts[_COUNTERS[register.name[0]]] = int(register.name[1:]) + 1


def install() -> None:
    """Is for a process that has just imported Qiskit."""
    global _circuits
    _circuits, owed = sys.modules["qiskit.circuit"], _counts.copy()
    _counts.clear()
    for name in _REGISTERS.values():
        wrap(getattr(_circuits, name), "__init__", _count)
    advance_to(owed)
