"""Which circuits share a vendor's job.

A backend that raises may have submitted some of a list, so all of that fail, and none is given to it again.
To keep that rare, it gets the circuits that it might object to singly.
"""

from collections.abc import Sequence

from qiskit import QuantumCircuit

# A circuit shares a job only if it has at most so many times the instructions of one that has run.
_GROWTH = 1.5


class Precedents:
    """What one backend has run."""

    def __init__(self) -> None:
        self._operations: set[str] = set()
        self._longest = 0

    def ran(self, circuits: Sequence[QuantumCircuit]) -> None:
        for each in circuits:
            self._operations.update(each.count_ops())
            self._longest = max(self._longest, len(each))

    def cover(self, circuit: QuantumCircuit) -> bool:
        return len(circuit) <= _GROWTH * self._longest and self._operations.issuperset(circuit.count_ops())
