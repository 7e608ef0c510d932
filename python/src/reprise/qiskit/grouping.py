"""Sorts Paulis into groups that agree on each qubit, in memory that grows with their number times the qubits."""

from collections import defaultdict
from collections.abc import Sequence
from functools import reduce
from operator import or_

import numpy as np

_OTHERS = {"X": "YZ", "Y": "XZ", "Z": "XY"}


def commuting(labels: Sequence[str]) -> list[list[str]]:
    """Gives what Qiskit's ``group_commuting(qubit_wise=True)`` does, in its order, on which scripts' records depend.

    Those with most conflicts come first, and each joins the first group that it fits. Sets are the bits of numbers.
    """
    letters = np.frombuffer("".join(labels).encode(), np.uint8).reshape(len(labels), -1)
    clashing = {
        letter: [int.from_bytes(row) for row in np.packbits((letters != ord("I")) & (letters != ord(letter)), axis=0).T]
        for letter in _OTHERS
    }

    def acts(label: str) -> list[tuple[int, str]]:
        return [(place, letter) for place, letter in enumerate(label) if letter != "I"]

    def conflicts(label: str) -> int:
        return reduce(or_, (clashing[letter][place] for place, letter in acts(label)), 0).bit_count()

    groups: dict[int, list[str]] = defaultdict(list)
    closed: dict[tuple[int, str], int] = defaultdict(int)
    for label in sorted(labels, key=conflicts, reverse=True):
        unfit = reduce(or_, (closed[each] for each in acts(label)), 0)
        first = ~unfit & (unfit + 1)
        groups[first.bit_length()].append(label)
        for place, letter in acts(label):
            for other in _OTHERS[letter]:
                closed[place, other] |= first
    return list(groups.values())
