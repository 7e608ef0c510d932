"""Finds a ring's largest cut, in a session. Usage: qaoa.py [NODES]"""

import sys

from qiskit.circuit.library import qaoa_ansatz
from qiskit.quantum_info import SparsePauliOp
from qiskit.transpiler import generate_preset_pass_manager
from reprise.qiskit.runtime import EstimatorV2 as Estimator
from reprise.qiskit.runtime import QiskitRuntimeService, Session
from reprise.qiskit.runtime import SamplerV2 as Sampler
from scipy.optimize import minimize

nodes = int(sys.argv[1]) if sys.argv[1:] else 4
edges = [(n, (n + 1) % nodes) for n in [*range(0, nodes, 2), *range(1, nodes, 2)]]
cost = SparsePauliOp.from_sparse_list([("ZZ", edge, 1) for edge in edges], nodes)
ansatz = qaoa_ansatz(cost, reps=1)

backend = QiskitRuntimeService().least_busy(operational=True, simulator=False, min_num_qubits=127)
manager = generate_preset_pass_manager(optimization_level=3, backend=backend)
native, measured = manager.run([ansatz, ansatz.measure_all(inplace=False)])
remedies = {"dynamical_decoupling": {"enable": True, "sequence_type": "XY4"}, "twirling": {"enable_gates": True}}

with Session(backend=backend, max_time="1h") as session:
    estimator = Estimator(mode=session, options=remedies | {"default_shots": 1000})

    def energy(angles):
        return estimator.run([(native, cost.apply_layout(native.layout), angles)]).result()[0].data.evs

    best = minimize(energy, [2.5, 0.5], method="COBYLA", options={"maxiter": 10, "rhobeg": 0.2})
    sampler = Sampler(mode=session, options=remedies)
    sampler.options.twirling.enable_measure = True
    counts = sampler.run([(measured, best.x)], shots=4000).result()[0].data.meas.get_counts()

print(f"energy {best.fun:.2f}, likeliest cut {max(counts, key=counts.get)}")
print(f"{session.status()}, in {session.usage():.2f} s of device time")
