"""Checks and times mitigation and the Cirq sampler. It tunes alpha/q0, so run it as the operator of a spare cluster."""

import time
from collections.abc import Iterator
from contextlib import contextmanager
from typing import Any

import cirq
import numpy as np
import sympy
from qiskit import QuantumCircuit
from qiskit.circuit.library import efficient_su2
from qiskit.quantum_info import SparsePauliOp, Statevector, random_pauli_list
from qiskit_aer import AerSimulator
from qiskit_aer.noise import NoiseModel, depolarizing_error

import reprise
import reprise.cirq
from reprise.qiskit import Estimator, RepriseBackend, get_backend

GATE_ERROR, CIRCUITS = 0.01, 150


@contextmanager
def timed(what: str) -> Iterator[None]:
    began = time.perf_counter()
    yield
    print(f"{what}: {time.perf_counter() - began:.2f} s", flush=True)


def in_aer(circuit: QuantumCircuit, observable: SparsePauliOp, factor: int) -> float:
    model, saved = NoiseModel(), circuit.copy()
    model.add_all_qubit_quantum_error(depolarizing_error(1 - (1 - GATE_ERROR * 16 / 15) ** factor, 2), "cx")
    saved.save_expectation_value(observable, saved.qubits)
    return float(
        AerSimulator(method="density_matrix", noise_model=model).run(saved).result().data()["expectation_value"]
    )


def report(what: str, values: Any, errors: Any, exact: Any) -> None:
    misses = np.subtract(values, exact)
    rms, scaled = (np.sqrt(np.mean(each**2)) for each in (misses, misses / errors))
    print(f"{what}: off by {rms:.4f}, or {scaled:.2f} error bars", flush=True)


def accuracy(backend: RepriseBackend) -> None:
    random, pubs = np.random.default_rng(1), []
    for n in range(CIRCUITS):
        circuit = QuantumCircuit(3)
        for _ in range(6):
            circuit.u(*random.uniform(0, 6, 3), (pair := random.permutation(3)[:2].tolist())[0])
            circuit.cx(*pair)
        pubs.append((circuit, SparsePauliOp(random_pauli_list(3, 4, seed=n, phase=False), random.normal(size=4))))
    results = [Estimator(backend, {"resilience_level": 2, "default_shots": 20_000}).run([pub]).result() for pub in pubs]
    exact = [Statevector(circuit).expectation_value(observable).real for circuit, observable in pubs]
    for level in 0, 1, 2:
        data = [each.reanalyse(resilience_level=level)[0].data for each in results]
        report(f"level {level} against the exact value", [d.evs for d in data], [d.stds for d in data], exact)
    noisy = [[in_aer(*pub, factor) for factor in (1, 3, 5)] for pub in pubs]
    report("each factor against Aer", [d.evs_noise_factors for d in data], [d.stds_noise_factors for d in data], noisy)


def time_estimator(backend: RepriseBackend) -> None:
    for qubits, layers, terms, points in (2, 1, 2, 1), (4, 2, 2, 100), (8, 4, 100, 1):
        circuit = efficient_su2(qubits, reps=layers)
        observable = SparsePauliOp(random_pauli_list(qubits, terms, seed=1, phase=False))
        angles = np.random.default_rng(1).uniform(0, 6, (points, circuit.num_parameters))
        for level in 0, 1, 2:
            with timed(f"{qubits} qubits, {terms} terms, {points} points, level {level}"):
                estimator = Estimator(backend, {"resilience_level": level, "default_shots": 1024})
                with timed("  run() alone"):
                    job = estimator.run([(circuit, observable, angles)])
                result = job.result()
        with timed("  analysed again"):
            result.reanalyse(extrapolator="linear")


def time_cirq() -> None:
    line, t = cirq.LineQubit.range(4), sympy.Symbol("t")
    circuit = cirq.Circuit(cirq.ry(t).on_each(line), map(cirq.CZ, line, line[1:]), cirq.measure(*line))
    for points, shots in (1, 1000), (2000, 1000), (1, 10**6), (20_000, 1):
        for sampler in reprise.cirq.Sampler(), cirq.Simulator():
            with timed(f"{type(sampler).__name__}, {points} points of {shots} shots"):
                sampler.run_sweep(circuit, cirq.Linspace(t, 0, 3, points), shots)


if __name__ == "__main__":
    time_estimator(device := get_backend("alpha/q0"))
    time_cirq()
    reprise.connect().admin.tune("alpha/q0", gate_error=0, two_qubit_error=GATE_ERROR, readout_error=0.03)
    accuracy(device)
    reprise.connect().admin.tune("alpha/q0", gate_error=0.0001, two_qubit_error=0.001, readout_error=0.002)
