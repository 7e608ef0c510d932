"""The quantum Shannon decomposition. Cirq 1.5's own synthesis fails on the matrices of some controlled gates."""

from collections.abc import Iterator, Sequence
from typing import Any

import cirq
import numpy as np
from numpy.typing import NDArray
from scipy.linalg import cossin, hadamard, schur


def synthesised(matrix: NDArray[Any], qubits: Sequence[cirq.Qid]) -> Iterator[cirq.Operation]:
    """Yields CNOTs and gates on one qubit that together have a unitary matrix."""
    if len(qubits) == 1:
        yield cirq.MatrixGate(matrix, unitary_check=False).on(*qubits)
        return
    half = len(matrix) // 2
    after, angles, before = cossin(matrix, half, half, separate=True)
    yield from _chosen(before[0], before[1], qubits)
    yield from _rotations(cirq.ry, 2 * angles, qubits)
    yield from _chosen(after[0], after[1], qubits)


def _chosen(if_zero: NDArray[Any], if_one: NDArray[Any], qubits: Sequence[cirq.Qid]) -> Iterator[cirq.Operation]:
    """Lets the first qubit choose which matrix acts on the others."""
    diagonal, vectors = schur(if_zero @ if_one.conj().T, output="complex")
    angles = np.angle(np.diag(diagonal))
    yield from synthesised(np.exp(0.5j * angles)[:, None] * (vectors.conj().T @ if_one), qubits[1:])
    yield from _rotations(cirq.rz, -angles, qubits)
    yield from synthesised(vectors, qubits[1:])


def _rotations(rotation: Any, angles: NDArray[Any], qubits: Sequence[cirq.Qid]) -> Iterator[cirq.Operation]:
    """Turns the first qubit by the angle that the others choose, going through their parities in Gray's order."""
    parts = hadamard(len(angles)) @ angles / len(angles)
    codes = [n ^ n >> 1 for n in range(len(angles))]
    for code, following in zip(codes, [*codes[1:], 0], strict=True):
        yield rotation(parts[code]).on(qubits[0])
        yield cirq.CNOT(qubits[-(code ^ following).bit_length()], qubits[0])
