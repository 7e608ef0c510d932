"""The processor as a Qiskit backend that computes in this process."""

import uuid
from collections import Counter
from collections.abc import Iterable
from typing import Any, NoReturn

import numpy as np
from qiskit import QuantumCircuit
from qiskit.providers import BackendV2, JobStatus, JobV1, Options
from qiskit.result import Result
from qiskit.transpiler import Target

from ...target import DeviceTarget, NativeInstruction, Qubit
from ..errors import CannotRun
from ..target import target_of
from .lattices import Pairs
from .noise import Noise
from .sampling import sample

_DT, _PULSE_S, _COUPLING_S, _MEASURE_S = 4e-9, 32e-9, 68e-9, 1.2e-6
_CONTROL_FLOW = ("if_else", "while_loop", "for_loop", "break_loop", "continue_loop")


def _calibration(pairs: Pairs, coupling: str) -> tuple[DeviceTarget, list[float]]:
    """Draws figures like those of superconducting processors, always the same. Also returns each qubit's detuning."""
    size = 1 + max(map(max, pairs))
    random = np.random.RandomState(size)  # Unlike a Generator, it gives the same numbers in every version of NumPy.

    def about(median: float, spread: float = 0.4) -> float:
        return float(f"{median * random.lognormal(0, spread):.3g}")

    qubits, natives = [], [NativeInstruction(name) for name in _CONTROL_FLOW]
    for n in range(size):
        t1, error = about(200e-6, 0.3), about(2.5e-4)
        qubits.append(Qubit(t1, min(t1, about(130e-6)), about(4.9e9, 0.02)))
        natives += [NativeInstruction(name, (n,), _PULSE_S, error) for name in ("id", "sx", "x")]
        natives += [NativeInstruction("rz", (n,), 0, 0), NativeInstruction("delay", (n,))]
        natives += [NativeInstruction("measure", (n,), _MEASURE_S, about(0.01, 0.5))]
        natives += [NativeInstruction("reset", (n,), _MEASURE_S)]
    for pair in pairs:
        error = about(3e-3)
        natives += [NativeInstruction(coupling, each, _COUPLING_S, error) for each in (pair, pair[::-1])]
    detunings = [about(8e3, 0.3) * random.choice([-1, 1]) for _ in qubits]
    return DeviceTarget(natives, dt=_DT, qubits=qubits), detunings


class SimulatedBackend(BackendV2):
    """Runs any gate on one qubit, and the ``coupling`` gate on the ``pairs``."""

    def __init__(self, name: str, pairs: Pairs, coupling: str = "cz") -> None:
        super().__init__(name=name, description="A noisy processor that Aer simulates", backend_version="1")
        self._description, detunings = _calibration(pairs, coupling)
        self._target = target_of(self._description, len(detunings))
        self.noise = Noise(self._description, detunings)

    @classmethod
    def _default_options(cls) -> Options:
        return Options(shots=1024, memory=False, seed_simulator=None)

    @property
    def target(self) -> Target:
        return self._target

    @property
    def max_circuits(self) -> None:
        return None

    def run(self, run_input: QuantumCircuit | Iterable[QuantumCircuit], **options: Any) -> JobV1:
        """Returns a job that has finished."""
        if unknown := options.keys() - set(self.options):
            raise CannotRun(f"{min(unknown)} is not an option of this backend; use {', '.join(self.options)}")
        chosen = dict(self.options) | {name: value for name, value in options.items() if value is not None}
        random, results = np.random.default_rng(chosen["seed_simulator"]), []
        for circuit in [run_input] if isinstance(run_input, QuantumCircuit) else run_input:
            packed = np.packbits(sample(self.noise, circuit, chosen["shots"], random), axis=1, bitorder="little")
            memory = [hex(int.from_bytes(shot, "little")) for shot in packed]
            data = {"counts": Counter(memory)} | ({"memory": memory} if chosen["memory"] else {})
            header = {"name": circuit.name, "metadata": circuit.metadata, "memory_slots": circuit.num_clbits}
            header["creg_sizes"] = [[each.name, each.size] for each in circuit.cregs]
            results.append({"shots": len(memory), "success": True, "data": data, "header": header})
        whole = {"backend_name": self.name, "job_id": str(uuid.uuid4()), "success": True, "results": results}
        return _Finished(self, Result.from_dict(whole))


class _Finished(JobV1):
    def __init__(self, backend: BackendV2, result: Result) -> None:
        super().__init__(backend, result.job_id)
        self._result = result

    def submit(self) -> NoReturn:
        raise CannotRun("the job was submitted by backend.run")

    def status(self) -> JobStatus:
        return JobStatus.DONE

    def result(self, timeout: float | None = None) -> Result:
        return self._result
