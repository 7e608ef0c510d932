"""Breaks the CHSH bound of 2. Usage: chsh.py [ANGLES]"""

import sys

import numpy as np
from qiskit import QuantumCircuit
from qiskit.circuit import Parameter
from qiskit.quantum_info import SparsePauliOp
from qiskit.transpiler import generate_preset_pass_manager
from reprise.qiskit.runtime import EstimatorV2 as Estimator
from reprise.qiskit.runtime import QiskitRuntimeService

pair = QuantumCircuit(2)
pair.h(0)
pair.cx(0, 1)
pair.ry(Parameter("angle"), 0)
witnesses = [SparsePauliOp(["ZZ", "ZX", "XZ", "XX"], signs) for signs in ([1, -1, 1, 1], [1, 1, -1, 1])]
angles = np.linspace(0, 2 * np.pi, int(sys.argv[1]) if sys.argv[1:] else 17)

backend = QiskitRuntimeService().least_busy(operational=True, simulator=False, min_num_qubits=127)
native = generate_preset_pass_manager(target=backend.target, optimization_level=3).run(pair)
estimator = Estimator(mode=backend)
estimator.options.environment.job_tags = ["chsh"]
job = estimator.run([(native, [[each.apply_layout(native.layout)] for each in witnesses], angles[:, None])])

print(f"largest witness {abs(job.result()[0].data.evs).max():.2f}")
print(f"{job.status()}, in {job.usage():.2f} s of device time")
