"""IBM's primitives: Reprise's own, with IBM's defaults, modes and jobs."""

import copy
import warnings
from collections import defaultdict
from collections.abc import Callable, Iterable, Iterator, Mapping
from dataclasses import asdict
from functools import partial
from typing import Any

from qiskit import QuantumCircuit
from qiskit.circuit import Clbit, Qubit
from qiskit.primitives import (
    BackendEstimatorV2,
    BackendSamplerV2,
    BaseEstimatorV2,
    BaseSamplerV2,
    EstimatorPubLike,
    SamplerPubLike,
)
from qiskit.primitives.containers.estimator_pub import EstimatorPub
from qiskit.primitives.containers.sampler_pub import SamplerPub
from qiskit.providers import BackendV2
from qiskit.transpiler.passes import GatesInBasis

from ..._wire import Json
from ..backend import RepriseBackend
from ..conditions import bits_read
from ..errors import CannotRun
from ..options import PrimitiveOptions
from ..primitives import Estimator, Sampler, _options
from .backend import IBMBackend
from .job import RuntimeJobV2
from .options import EstimatorOptions, SamplerOptions
from .service import QiskitRuntimeService, note_job
from .session import Session, entered

# All that a backend in this process carries out. Tags change nothing in a run.
_LOCAL_OPTIONS = ("default_shots", "default_precision", "simulator.seed_simulator", "environment.job_tags")


class _Primitive:
    """``mode`` is a backend, a session or a batch. Inside the ``with`` block of one, it defaults to that."""

    options: PrimitiveOptions
    version = 2
    _PROGRAM = ""

    def __init__(
        self, mode: BackendV2 | Session | None = None, options: PrimitiveOptions | Mapping[str, Any] | None = None
    ) -> None:
        around = entered.get()
        if isinstance(mode, RepriseBackend) and around and around.backend() != mode.name:
            raise CannotRun(f"mode is {mode.name}, inside a session on {around.backend()}; leave mode out")
        if around and (mode is None or isinstance(mode, RepriseBackend)):
            mode = around
        if not isinstance(mode, BackendV2 | Session):
            raise CannotRun(f"mode cannot be {mode!r}; give a backend, a Session or a Batch")
        self.mode = mode if isinstance(mode, Session) else None
        self._backend = mode._backend if isinstance(mode, Session) else mode
        self.options = options  # type: ignore[assignment]  # The attribute makes a checked copy.

    def backend(self) -> BackendV2:
        return self._backend

    def _where(self) -> BackendV2:
        if not self.mode and entered.get():
            warnings.warn("this primitive was made outside the session, so its job runs outside it", stacklevel=3)
        return self.mode._for_job() if self.mode else self._backend

    def _local_options(self) -> Json:
        """Refuses those that only the cluster's devices carry out."""
        usual = dict(_flat(asdict(type(self.options)())))
        for name, value in _flat(asdict(self.options)):
            if value and value != usual[name] and name not in _LOCAL_OPTIONS:
                problem = f"{name} is not carried out on {self._backend.name}, which computes in this process"
                raise CannotRun(f"{problem}; leave it out, or use a backend of QiskitRuntimeService")
        return {"seed_simulator": self.options.simulator.seed_simulator}

    def _run(self, own: Sampler | Estimator, pubs: Iterable[Any], **options: Any) -> RuntimeJobV2:
        backend, pubs = own.backend, list(pubs)
        about = {"program": self._PROGRAM, "backend": backend.name, "options": asdict(own.options)}
        own._told = {"about": about | {"session": self.mode and self.mode.session_id}}
        if self.mode and self.mode._max_time:
            own._told["within"] = [self.mode.session_id, self.mode._max_time]
        started = own.run(_changed(pubs, partial(_placed, backend)), **options)
        service = backend.service if isinstance(backend, IBMBackend) else QiskitRuntimeService(client=backend.client)
        job = RuntimeJobV2(service, started.shares, started._circuit_metadata, own._told["about"], pubs)
        note_job(job)
        if self.mode:
            self.mode._note(job)
        return job


def _flat(options: Json, group: str = "") -> Iterator[tuple[str, object]]:
    for name, value in options.items():
        yield from _flat(value, f"{group}{name}.") if isinstance(value, dict) else [(group + name, value)]


def _changed(pubs: Iterable[Any], change: Callable[[QuantumCircuit], QuantumCircuit]) -> list[Any]:
    """Pubs that share a circuit still do."""
    made: dict[int, QuantumCircuit] = {}

    def changed(circuit: Any) -> Any:
        if isinstance(circuit, QuantumCircuit) and id(circuit) not in made:
            made[id(circuit)] = change(circuit)
        return made.get(id(circuit), circuit)

    def of_pub(pub: Any) -> Any:
        if isinstance(pub, SamplerPub | EstimatorPub):
            pub = copy.copy(pub)
            pub._circuit = changed(pub.circuit)
        return (changed(pub[0]), *pub[1:]) if isinstance(pub, tuple | list) and pub else changed(pub)

    given = list(pubs)  # While it lives, no id is used again.
    return [of_pub(each) for each in given]


def _placed(backend: RepriseBackend, circuit: QuantumCircuit) -> QuantumCircuit:
    """At IBM, a native circuit's qubits are the device's, even if it was not transpiled."""
    if circuit.layout is None and backend.coupling_map:
        found: Json = {}
        GatesInBasis(target=backend.target)(circuit, found)
        if found["all_gates_in_basis"]:
            (circuit := circuit.copy()).ensure_physical()
    return circuit


def _unmeasured(circuit: QuantumCircuit) -> QuantumCircuit:
    """Leaves out the measurements on which nothing depends, and the delays with which a schedule pads them."""
    if "measure" not in circuit.count_ops():
        return circuit
    used, read, dropped = set[Qubit](), set[Clbit](), set[int]()
    padding = defaultdict(list)
    for n, each in reversed(list(enumerate(circuit.data))):
        if each.name == "delay":
            padding[each.qubits[0]].append(n)
        elif each.name == "measure" and each.qubits[0] not in used and each.clbits[0] not in read:
            dropped.update([n], padding.pop(each.qubits[0], ()))
        elif each.name != "barrier":
            used.update(each.qubits)
            read.update(bits_read(each))
    bare = circuit.copy_empty_like()
    for n, each in enumerate(circuit.data):
        if n not in dropped:
            bare._append(each)
    return bare


class SamplerV2(_Primitive, BaseSamplerV2):
    """Takes 4,096 shots by default."""

    options: SamplerOptions = _options(SamplerOptions)
    _PROGRAM = "sampler"

    def run(self, pubs: Iterable[SamplerPubLike], *, shots: int | None = None) -> RuntimeJobV2:
        if isinstance(backend := self._where(), RepriseBackend):
            return self._run(Sampler(backend, self.options), pubs, shots=shots)
        options = self._local_options() | {"default_shots": self.options.default_shots}
        job: RuntimeJobV2 = BackendSamplerV2(backend=backend, options=options).run(pubs, shots=shots)
        return job


class EstimatorV2(_Primitive, BaseEstimatorV2):
    """Ignores a circuit's final measurements. Corrects readout by default, unless it computes in this process."""

    options: EstimatorOptions = _options(EstimatorOptions)
    _PROGRAM = "estimator"

    def run(self, pubs: Iterable[EstimatorPubLike], *, precision: float | None = None) -> RuntimeJobV2:
        pubs = _changed(pubs, _unmeasured)
        if isinstance(backend := self._where(), RepriseBackend):
            return self._run(Estimator(backend, self.options), pubs, precision=precision)
        shots = self.options.default_shots
        options = self._local_options() | {
            "default_precision": shots**-0.5 if shots else self.options.default_precision
        }
        job: RuntimeJobV2 = BackendEstimatorV2(backend=backend, options=options).run(pubs, precision=precision)
        return job
