"""Turns on one remedy after another, for a circuit that should do nothing. Usage: mitigation.py [QUBITS [SHOTS]]"""

import sys

import numpy as np
from qiskit.circuit.library import efficient_su2
from qiskit.quantum_info import SparsePauliOp
from qiskit.transpiler import generate_preset_pass_manager
from reprise.qiskit.runtime import Batch, QiskitRuntimeService
from reprise.qiskit.runtime import EstimatorV2 as Estimator

width = int(sys.argv[1]) if sys.argv[1:] else 10
forth = efficient_su2(width, entanglement="pairwise", reps=2)
forth.assign_parameters(np.random.default_rng(7).uniform(-3, 3, forth.num_parameters), inplace=True)
forth.barrier()

backend = QiskitRuntimeService().least_busy(operational=True, simulator=False, min_num_qubits=127)
native = generate_preset_pass_manager(3, backend, seed_transpiler=7).run(forth.compose(forth.inverse()))
pub = native, SparsePauliOp("Z" + "I" * (width - 1)).apply_layout(native.layout)

jobs = {}
with Batch(backend=backend) as batch:
    estimator = Estimator(mode=batch, options={"resilience_level": 0})
    estimator.options.default_shots = int(sys.argv[2]) if sys.argv[2:] else 100_000
    for name, remedy in {
        "none": {},
        "decoupling": {"dynamical_decoupling": {"enable": True, "sequence_type": "XpXm"}},
        "readout": {"resilience": {"measure_mitigation": True}},
        "twirling": {"twirling": {"enable_gates": True, "num_randomizations": "auto"}},
        "extrapolation": {"resilience": {"zne_mitigation": True, "zne": {"noise_factors": (1, 3, 5)}}},
    }.items():
        estimator.options.update(**remedy)
        jobs[name] = estimator.run([pub])

for name, job in jobs.items():
    data = job.result()[0].data
    print(f"{name}: {data.evs:.4f} ± {data.stds:.4f}")
print(f"{batch.status()}, in {batch.usage():.2f} s of device time")
