"""Computes the exact chances of a few qubits' outcomes. A twirled run has thousands of such groups, and one call of Aer
takes as long as twenty of them.
"""

from collections.abc import Mapping, Sequence

import numpy as np
from numpy.typing import NDArray

from .noise import Matrix, Step

# A qubit's axis has its matrix's entries in the order 00, 01, 10, 11.
_TRACE = np.array([1, 0, 0, 1])
_FORGETTING = {width: np.outer(trace, trace) / 2**width for width, trace in ((1, _TRACE), (2, np.kron(_TRACE, _TRACE)))}


def chances(steps: Sequence[Step], place: Mapping[int, int]) -> NDArray[np.float64]:
    """Bit ``place[qubit]`` of an outcome's number is that qubit's."""
    state = np.zeros(4 ** len(place), complex)
    state[0] = 1
    shape, order = (4,) * len(place), sorted(place, key=place.__getitem__, reverse=True)
    axes = order
    for each in steps:
        first = [*each.qubits[::-1], *(qubit for qubit in axes if qubit not in each.qubits)]
        turned = state.reshape(shape).transpose([axes.index(qubit) for qubit in first])
        state, axes = _channel(each) @ turned.reshape(4 ** len(each.qubits), -1), first
    diagonal = state.reshape(shape).transpose([axes.index(qubit) for qubit in order])[(slice(0, 4, 3),) * len(place)]
    return np.asarray(diagonal.real.ravel().clip(0))


def _channel(step: Step) -> Matrix:
    if step.kind != "gate":
        fall, flip = step.value or (1, 0)
        kept = 1 - fall - 2 * flip
        return np.array([[1, 0, 0, fall], [0, kept, 0, 0], [0, 0, kept, 0], [0, 0, 0, 1 - fall]], complex)
    matrix, error, width = step.value[0], min(step.value[1], 1), len(step.qubits)
    # The indices of what comes out, and then of what goes in. Each qubit's row and column go side by side.
    turn = matrix.reshape([2, 1] * 2 * width) * matrix.conj().reshape([1, 2] * 2 * width)
    channel: Matrix = (1 - error) * turn.reshape(4**width, -1) + error * _FORGETTING[width]
    return channel
