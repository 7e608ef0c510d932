"""Times lists of different circuits against Aer, and loops against their shots, on the cluster in REPRISE_CONFIG.

python bench/lists.py [--no-aer] [--scale K] [SHAPE...]     also through `reprise run` and `reprise submit`

The device must have its default settings. Aer has no noise, and all cores.
"""

import argparse
import time
from collections.abc import Callable
from typing import Any

import numpy as np
from qiskit import QuantumCircuit
from qiskit.circuit.library import efficient_su2
from qiskit.circuit.random import random_circuit

from reprise.qiskit import Sampler, get_backend

SHOT_S, SHOTS = 2e-6, 100
random = np.random.default_rng()


def points(qubits: int, layers: int) -> Callable[[], QuantumCircuit]:
    circuit = efficient_su2(qubits, reps=layers).measure_all(inplace=False)
    return lambda: circuit.assign_parameters(random.uniform(0, 6, circuit.num_parameters))


def mixed() -> QuantumCircuit:
    """Any width, depth and gates, of those that Aer takes."""
    circuit = random_circuit(int(random.integers(2, 7)), int(random.integers(2, 12)), 2, seed=random.integers(1 << 30))
    circuit.data = [each for each in circuit.data if each.name not in LACKING]
    return circuit.measure_all(inplace=False)


LACKING = {"ch", "cs", "csdg", "dcx", "iswap", "xx_minus_yy", "xx_plus_yy"}
LISTS = {
    "small": (10_000, points(4, 2)),
    "few": (50, points(4, 2)),
    "mixed": (3000, mixed),
    "deep": (300, points(5, 100)),
    "wide": (200, points(14, 2)),
    "pubs": (2000, points(4, 2)),
}


def timed(work: Callable[[], Any]) -> tuple[Any, float]:
    began = time.perf_counter()
    return work(), time.perf_counter() - began


def counts_of(shape: str, circuits: list[QuantumCircuit], backend: Any, sampler: Any) -> Any:
    if shape == "pubs":
        return [each.data.meas.get_counts() for each in sampler.run(circuits, shots=SHOTS).result()]
    return backend.run(circuits, shots=SHOTS).result().get_counts()


def a_list(shape: str, scale: float, with_aer: bool) -> None:
    size, make = LISTS[shape]
    circuits, backend = [make() for _ in range(max(int(size * scale), 2))], get_backend("alpha/q0")
    ours, seconds = timed(lambda: counts_of(shape, circuits, backend, Sampler(backend)))
    assert [sum(each.values()) for each in ours] == [SHOTS] * len(circuits)
    said = f"{shape} {len(circuits)}: {seconds:.2f} s"
    if with_aer:
        from qiskit_aer import AerSimulator, primitives

        theirs, their_seconds = timed(lambda: counts_of(shape, circuits, AerSimulator(), primitives.SamplerV2()))
        ones = [[sum(n for bits, n in each.items() if bits[-1] == "1") for each in both] for both in (ours, theirs)]
        assert shape in ("deep", "wide") or np.corrcoef(ones)[0, 1] > 0.8, "the results are not those of their circuits"
        said += f", Aer {their_seconds:.2f}"
    print(said, flush=True)


def a_loop(rounds: int = 300, shots: int = 1000) -> None:
    circuit = efficient_su2(4, reps=2).measure_all(inplace=False)
    values = random.uniform(0, 6, (rounds, circuit.num_parameters))
    circuits = [circuit.assign_parameters(each) for each in values]
    with get_backend("alpha/q0").session() as backend:
        sampler = Sampler(backend)
        backend.run(circuits[0]).result()
        loops = {
            "run": lambda: [backend.run(each, shots=shots).result().get_counts() for each in circuits],
            "Sampler": lambda: [sampler.run([(circuit, each)], shots=shots).result() for each in values],
        }
        added = [f"{name} {1000 * (timed(loop)[1] / rounds - shots * SHOT_S):.1f}" for name, loop in loops.items()]
    print("a round adds, in ms:", ", ".join(added), flush=True)


if __name__ == "__main__":
    parser = argparse.ArgumentParser()
    parser.add_argument("shapes", nargs="*", default=[*LISTS, "loop"])
    parser.add_argument("--no-aer", action="store_true")
    parser.add_argument("--scale", type=float, default=1)
    given = parser.parse_args()
    for each in given.shapes:
        a_loop() if each == "loop" else a_list(each, given.scale, not given.no_aer)
