"""How far do the correlations of a GHZ state reach? Usage: ghz.py [QUBITS]"""

import sys

from qiskit import QuantumCircuit
from qiskit.quantum_info import SparsePauliOp
from qiskit.transpiler import generate_preset_pass_manager
from reprise.qiskit.runtime import EstimatorOptions, QiskitRuntimeService
from reprise.qiskit.runtime import EstimatorV2 as Estimator

width = int(sys.argv[1]) if sys.argv[1:] else 100
ghz = QuantumCircuit(width)
ghz.h(0)
ghz.cx(range(width - 1), range(1, width))
pairs = [SparsePauliOp.from_sparse_list([("ZZ", [0, far], 1)], width) for far in range(1, width)]

service = QiskitRuntimeService()
backend = service.least_busy(simulator=False, operational=True, min_num_qubits=100)
native = generate_preset_pass_manager(optimization_level=1, backend=backend).run(ghz)

options = EstimatorOptions()
options.resilience_level = 1
options.dynamical_decoupling.enable = True
options.dynamical_decoupling.sequence_type = "XY4"
job = Estimator(backend, options=options).run([(native, [pair.apply_layout(native.layout) for pair in pairs])])

values = service.job(job.job_id()).result()[0].data.evs
print(f"nearest {values[0]:.3f}, farthest {values[-1]:.3f}")
print(f"{job.status()} on {backend.name}, in {job.usage():.2f} s of device time")
