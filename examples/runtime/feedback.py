"""Teleports a qubit along a chain, with corrections that follow from measurements. Usage: feedback.py [HOPS]"""

import sys
import time

from qiskit import ClassicalRegister, QuantumCircuit, QuantumRegister
from qiskit.transpiler import generate_preset_pass_manager
from reprise.qiskit.runtime import QiskitRuntimeService
from reprise.qiskit.runtime import SamplerV2 as Sampler

hops = int(sys.argv[1]) if sys.argv[1:] else 1
said, arrived = ClassicalRegister(2 * hops, "said"), ClassicalRegister(1, "arrived")
chain = QuantumCircuit(QuantumRegister(2 * hops + 1), said, arrived)
chain.x(0)
for n in range(0, 2 * hops, 2):
    chain.h(n + 1)
    chain.cx([n + 1, n], [n + 2, n + 1])
    chain.h(n)
    chain.measure([n, n + 1], said[n : n + 2])
    with chain.if_test((said[n + 1], 1)):
        chain.x(n + 2)
    with chain.if_test((said[n], 1)):
        chain.z(n + 2)
chain.measure(-1, arrived)

backend = QiskitRuntimeService().least_busy(dynamic_circuits=True, min_num_qubits=127)
sampler = Sampler(mode=backend, options={"twirling": {"enable_measure": True}})
job = sampler.run([generate_preset_pass_manager(1, backend).run(chain)], shots=2000)
while job.status() not in ("DONE", "ERROR", "CANCELLED"):
    time.sleep(0.2)

print(f"arrived in {job.result()[0].data.arrived.get_counts()['1'] / 2000:.1%} of shots")
print(f"{job.status()}, in {job.metrics()['usage']['quantum_seconds']:.2f} s of device time")
