"""Finds the ground-state energy of a hydrogen molecule with PySCF, SciPy and Qiskit.

    reprise run examples/hydrogen.py [-- BOND_LENGTH]

Only `get_backend` is from Reprise, and `python examples/hydrogen.py` works too.
"""

import sys
from itertools import product

import numpy as np
from pyscf import ao2mo, fci, gto, scf
from qiskit import QuantumCircuit, transpile
from qiskit.circuit import Parameter
from qiskit.primitives import BackendEstimatorV2
from qiskit.quantum_info import SparsePauliOp
from reprise.qiskit import get_backend
from scipy.optimize import minimize

bond = float(sys.argv[1]) if len(sys.argv) > 1 else 0.735  # in ångströms
molecule = gto.M(atom=f"H 0 0 0; H 0 0 {bond}", basis="sto-3g", verbose=0)
field = scf.RHF(molecule).run()
print(f"Hartree-Fock {field.e_tot:.4f}, exact {fci.FCI(field).kernel()[0]:.4f}")

# By the Jordan-Wigner mapping, qubit p + s stands for orbital p, where s is 0 for spin up and 2 for spin down.
one_body = field.mo_coeff.T @ field.get_hcore() @ field.mo_coeff
two_body = ao2mo.restore(1, ao2mo.kernel(molecule, field.mo_coeff), 2)
remove = [SparsePauliOp(["I" * (3 - k) + flip + "Z" * k for flip in "XY"], [0.5, 0.5j]) for k in range(4)]
add = [each.adjoint() for each in remove]
terms = [SparsePauliOp("IIII", molecule.energy_nuc())]
for p, q, s in product((0, 1), (0, 1), (0, 2)):
    terms.append(add[p + s] @ remove[q + s] * one_body[p, q])
    for u, v, t in product((0, 1), (0, 1), (0, 2)):
        terms.append(add[p + s] @ add[u + t] @ remove[v + t] @ remove[q + s] * two_body[p, q, u, v] / 2)
hamiltonian = SparsePauliOp.sum(terms).simplify()

# It moves both electrons from the lower orbital to the upper one, by an angle.
ansatz = QuantumCircuit(4)
ansatz.ry(Parameter("θ"), 1)
ansatz.x([0, 2])
ansatz.cx(1, [0, 2, 3])

with get_backend().session() as backend:
    circuit = transpile(ansatz, backend)
    observable = hamiltonian.apply_layout(circuit.layout)
    estimator = BackendEstimatorV2(backend=backend, options={"default_precision": 0.02})

    def energy(angles: np.ndarray) -> float:
        value = float(estimator.run([(circuit, observable, angles)]).result()[0].data.evs)
        print(f"angle {angles[0]:+.4f}  energy {value:.4f}")
        return value

    best = minimize(energy, np.random.default_rng().uniform(-1, 1, size=1), method="COBYLA", tol=0.02)

print(f"energy {best.fun:.4f} after {best.nfev} evaluations")
