"""Aer imitates a device of the grid."""

import pytest
from qiskit import QuantumCircuit, transpile
from qiskit_aer import AerSimulator
from qiskit_aer.noise import NoiseModel

from reprise.qiskit import get_backend

SHOTS = 40_000


def test_aer_has_the_noise_of_a_simulated_device(client, admin, noiseless):
    admin.tune("alpha/q0", readout_error=0.05, gate_error=0.15, two_qubit_error=0.3)
    backend, circuit = get_backend("alpha/q0", client=client), QuantumCircuit(3)
    circuit.x(0)
    circuit.cx(0, 2)
    circuit.measure_all()
    real = backend.run(circuit, shots=SHOTS).result().get_counts()
    for twin in AerSimulator.from_backend(backend), AerSimulator(noise_model=NoiseModel.from_backend(backend)):
        imitated = twin.run(transpile(circuit, twin, optimization_level=0), shots=SHOTS).result().get_counts()
        assert dict(imitated) == pytest.approx(dict(real), abs=0.017 * SHOTS)  # five standard deviations
    assert transpile(circuit, backend).num_qubits == 3 and backend.coupling_map is None
    assert backend.target["measure"][None].error == 0.05
    errors = [backend.target[name][None].error for name in ("x", "cx", "ccx", "rzz")]
    assert errors == pytest.approx([0.15 * 2 / 3, 0.3 * 4 / 5, 0.3 * 8 / 9, (1 - 0.7**2 * 0.85) * 4 / 5])


def test_a_backend_for_any_device_states_only_the_errors_that_they_share(client, admin, noiseless):
    admin.tune("alpha/q0", readout_error=0.05)
    measure = get_backend(client=client).target["measure"][None]
    assert measure.duration and measure.error is None
    assert get_backend(client=client).target["cx"][None].error == 0
    admin.tune("alpha/q0", gate_error=0.01)
    assert get_backend(client=client).target["cx"][None].error is None
