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
        self._largest_job = (0, 0, 0)
        self._may_grow = True

    def ran(self, circuits: Sequence[QuantumCircuit], shots: int) -> None:
        for each in circuits:
            self._operations.update(each.count_ops())
            self._longest = max(self._longest, len(each))
        count, all_shots, instructions = map(max, self._largest_job, _load(circuits, shots))
        self._largest_job = count, all_shots, instructions

    def list_failed(self) -> None:
        """Its size may have been the cause, so no later one is larger than those that have run."""
        self._may_grow = False

    def allow(self, job: Sequence[QuantumCircuit], shots: int) -> bool:
        """Whether a job's last circuit may be with the others."""
        last = job[-1]
        is_usual = len(last) <= _GROWTH * self._longest and self._operations.issuperset(last.count_ops())
        fits = self._may_grow or all(a <= b for a, b in zip(_load(job, shots), self._largest_job, strict=True))
        return is_usual and fits and _measured(last) == _measured(job[0])


def _load(circuits: Sequence[QuantumCircuit], shots: int) -> tuple[int, int, int]:
    return len(circuits), len(circuits) * shots, sum(map(len, circuits))


def _measured(circuit: QuantumCircuit) -> list[int]:
    """Some vendors want the same qubits read throughout a job."""
    return sorted(circuit.find_bit(each.qubits[0]).index for each in circuit.data if each.name == "measure")
