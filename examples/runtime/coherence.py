"""Measures T1 on many qubits at once, and what decoupling saves of a superposition. Usage: coherence.py [QUBITS]"""

import sys

import numpy as np
from qiskit import QuantumCircuit, transpile
from reprise.qiskit.runtime import QiskitRuntimeService, SamplerV2

backend = QiskitRuntimeService().least_busy(min_num_qubits=127)
qubits = range(int(sys.argv[1]) if sys.argv[1:] else backend.num_qubits)


def waiting(gate, microseconds, undone):
    circuit = QuantumCircuit(len(qubits))
    getattr(circuit, gate)(qubits)
    circuit.delay(microseconds, qubits, unit="us")
    if undone:
        getattr(circuit, gate)(qubits)
    circuit.measure_all()
    return transpile(circuit, backend, initial_layout=list(qubits), optimization_level=0)


def ones(result):
    return result.data.meas.to_bool_array("little").mean(axis=0)


sampler = SamplerV2(backend, {"max_execution_time": 300})
jobs = [sampler.run([waiting("x", 0, False), waiting("x", 100, False), waiting("h", 30, True)])]
sampler.options.dynamical_decoupling.enable = True
jobs.append(sampler.run([waiting("h", 30, True)]))
at_once, later, bare, decoupled = (ones(each) for job in jobs for each in job.result())

stated = [backend.properties().t1(qubit) * 1e6 for qubit in qubits]
print(f"T1 is {np.median(100 / np.log(at_once / later)):.0f} us, and stated as {np.median(stated):.0f}")
print(f"errors after 30 us: {bare.mean():.3f}, and with decoupling {decoupled.mean():.3f}")
print(f"{jobs[-1].status()}, in {sum(job.usage() for job in jobs):.2f} s of device time")
