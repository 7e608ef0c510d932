"""Finds the ground-state energy of the hydrogen molecule with SciPy and Qiskit.

    python examples/vqe_scipy.py

The exact answer is -1.85728 hartree. Device noise adds about 0.004.
"""

from collections.abc import Sequence

from qiskit import QuantumCircuit
from qiskit.circuit import Parameter
from qiskit.primitives import BackendEstimatorV2
from qiskit.quantum_info import SparsePauliOp
from reprise.qiskit import get_backend
from scipy.optimize import minimize

HAMILTONIAN = SparsePauliOp.from_list(
    [
        ("II", -1.052373245773),
        ("IZ", 0.397937424843),
        ("ZI", -0.397937424843),
        ("ZZ", -0.011280104256),
        ("XX", 0.180931199784),
    ]
)

ansatz = QuantumCircuit(2)
ansatz.x(0)
ansatz.ry(Parameter("θ"), 1)
ansatz.cx(1, 0)

with get_backend().session() as backend:
    estimator = BackendEstimatorV2(backend=backend, options={"default_precision": 0.005})

    def energy(angles: Sequence[float]) -> float:
        return float(estimator.run([(ansatz, HAMILTONIAN, angles)]).result()[0].data.evs)

    best = minimize(energy, x0=[1.0], method="COBYLA", tol=0.01)

print(f"energy {best.fun:.4f} after {best.nfev} evaluations")
