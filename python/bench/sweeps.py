"""Times the primitives against Aer with like noise, on the cluster in REPRISE_CONFIG, and checks that they agree.

python bench/sweeps.py [DEVICES...]     by default on 1 and on 4; the devices must have their default settings
"""

import sys
import time
from collections.abc import Callable
from typing import Any

import numpy as np
from qiskit.circuit.library import efficient_su2, z_feature_map
from qiskit_aer import noise, primitives

from reprise.qiskit import Estimator, Sampler, get_backend

SHOT_S = 2e-6


def aer() -> Any:
    """Aer's chance of depolarising includes the identity."""
    model = noise.NoiseModel()
    model.add_all_qubit_quantum_error(noise.depolarizing_error(1e-4 * 4 / 3, 1), ["h", "p", "ry", "rz"])
    model.add_all_qubit_quantum_error(noise.depolarizing_error(1e-3 * 16 / 15, 2), ["cx"])
    model.add_all_qubit_readout_error([[0.998, 0.002], [0.002, 0.998]])
    return primitives.SamplerV2(options={"backend_options": {"noise_model": model}})


def timed(name: str, shots: int, work: Callable[..., Any], *arguments: object) -> Any:
    seconds = []
    for _ in range(3):
        began = time.perf_counter()
        result = work(*arguments).result()[0].data
        seconds.append(time.perf_counter() - began)
    ratio = np.median(seconds) / (shots * SHOT_S)
    print(f"{name:32}", *(f"{each:6.2f}" for each in seconds), f"s, {ratio:.2f} of the shots' time", flush=True)
    return result


def spread(devices: int) -> dict[str, Any]:
    return {"devices": devices} if devices > 1 else {}


def gradient(counts: list[int]) -> None:
    """Parameter shift for 24 weights, on each of 40 samples."""
    circuit, random = z_feature_map(4, reps=1).compose(efficient_su2(4, reps=2)), np.random.default_rng()
    weights = random.uniform(-np.pi, np.pi, 24) + np.vstack([np.zeros(24), np.eye(24), -np.eye(24)]) * np.pi / 2
    values = np.array([[*sample, *each] for sample in random.uniform(0, np.pi, (40, 4)) for each in weights])
    shots = 1024 * len(values)
    theirs = timed("gradient, Aer", shots, aer().run, [(circuit.measure_all(inplace=False), values, 1024)])
    wanted = 1 - 2 * (theirs.meas.bitcount() % 2).mean(axis=-1)
    for devices in counts:
        estimator = Estimator(get_backend(), **spread(devices))
        ours = timed(f"gradient, on {devices}", shots, estimator.run, [(circuit, "ZZZZ", values, 1 / 32)])
        deviations = (ours.evs - wanted) / ours.stds / np.sqrt(2)
        assert abs(deviations.mean()) < 0.12 and 0.9 < deviations.std() < 1.1, deviations


def million(qubits: int, counts: list[int]) -> None:
    circuit, shots = efficient_su2(qubits, reps=1).measure_all(inplace=False), 10**6
    pubs = [(circuit, np.random.default_rng().uniform(-np.pi, np.pi, circuit.num_parameters), shots)]
    wanted = timed(f"a million of {qubits} bits, Aer", shots, aer().run, pubs).meas.get_counts()
    for devices in counts:
        sampler = Sampler(get_backend(), **spread(devices))
        got = timed(f"a million of {qubits} bits, on {devices}", shots, sampler.run, pubs).meas.get_counts()
        pairs = [(got.get(bits, 0), wanted.get(bits, 0)) for bits in got | wanted]
        assert all(abs(a - b) < 5.5 * np.sqrt(a + b) for a, b in pairs), pairs


if __name__ == "__main__":
    asked = [int(each) for each in sys.argv[1:]] or [1, 4]
    gradient(asked)
    million(4, asked)
    million(8, asked)
