"""What a backend says of itself, in the shapes that IBM's has."""

from collections.abc import Iterable, Sequence
from dataclasses import asdict, dataclass, field
from datetime import UTC, datetime
from typing import Any

from qiskit.exceptions import QiskitError
from qiskit.transpiler import Target

from ..._wire import Json
from ...script import now

Dated = tuple[float, datetime]

_UNITS = {"": 1, "us": 1e-6, "ns": 1e-9, "GHz": 1e9}
_NO_GATES = ("measure", "delay")


class BackendPropertyError(QiskitError):
    """The device does not state that."""


class _Model:
    def to_dict(self: Any) -> Json:
        return asdict(self)


@dataclass(frozen=True)
class BackendStatus(_Model):
    """``pending_jobs`` counts the windows that are open or booked on the device."""

    backend_name: str
    backend_version: str
    operational: bool
    pending_jobs: int
    status_msg: str


@dataclass(frozen=True)
class BackendConfiguration(_Model):
    """``simulator`` is false, since every device of a cluster is queued for and noisy, as equipment is."""

    backend_name: str
    backend_version: str
    n_qubits: int
    basis_gates: list[str]
    supported_instructions: list[str]
    coupling_map: list[list[int]] | None
    dt: float | None
    conditional: bool
    max_shots: int
    local: bool = False
    simulator: bool = False
    open_pulse: bool = False
    memory: bool = True

    @property
    def num_qubits(self) -> int:
        return self.n_qubits


@dataclass(frozen=True)
class Nduv(_Model):
    """A name, a date, a unit and a value."""

    date: datetime
    name: str
    unit: str
    value: float


@dataclass(frozen=True)
class GateProperties(_Model):
    qubits: list[int]
    gate: str
    parameters: list[Nduv]

    @property
    def name(self) -> str:
        return self.gate + "_".join(map(str, self.qubits))


@dataclass(frozen=True)
class BackendProperties(_Model):
    """Its methods give seconds and hertz. ``last_update_date`` is when the device was asked."""

    backend_name: str
    backend_version: str
    last_update_date: datetime
    qubits: list[list[Nduv]] = field(repr=False)
    gates: list[GateProperties] = field(repr=False)
    general: list[Nduv] = field(default_factory=list, repr=False)

    @classmethod
    def of(cls, name: str, version: str, target: Target) -> "BackendProperties":
        """The target must list each instruction for each of its qubits."""
        date = datetime.fromtimestamp(now(), UTC).astimezone()

        def stated(**values: tuple[float | None, str]) -> list[Nduv]:
            return [Nduv(date, key, unit, it / _UNITS[unit]) for key, (it, unit) in values.items() if it is not None]

        qubits = []
        for n, each in enumerate(target.qubit_properties or ()):
            qubits.append(stated(T1=(each.t1, "us"), T2=(each.t2, "us"), frequency=(each.frequency, "GHz")))
            if read := "measure" in target and target["measure"].get((n,)):
                qubits[-1] += stated(readout_error=(read.error, ""), readout_length=(read.duration, "ns"))
        gates = [
            GateProperties(list(on), gate, stated(gate_error=(its.error, ""), gate_length=(its.duration, "ns")))
            for gate in sorted(target.operation_names)
            for on, its in target[gate].items()
            if on and its and gate not in _NO_GATES
        ]
        return cls(name, version, date, qubits, gates)

    def qubit_property(self, qubit: int, name: str | None = None) -> Any:
        """One value with its date, or all by name."""
        return _chosen(self.qubits[qubit] if 0 <= qubit < len(self.qubits) else [], name, f"qubit {qubit}")

    def gate_property(self, gate: str, qubits: int | Iterable[int] | None = None, name: str | None = None) -> Any:
        """Without ``qubits``, it gives all values for each tuple of them."""
        placed = {tuple(each.qubits): each.parameters for each in self.gates if each.gate == gate}
        if qubits is None and name is None and placed:
            return {on: _chosen(values, None, gate) for on, values in placed.items()}
        on = tuple(qubits) if isinstance(qubits, Iterable) else () if qubits is None else (qubits,)
        return _chosen(placed.get(on, []), name, f"{gate} on the qubits {list(on)}")

    def t1(self, qubit: int) -> float:
        return float(self.qubit_property(qubit, "T1")[0])

    def t2(self, qubit: int) -> float:
        return float(self.qubit_property(qubit, "T2")[0])

    def frequency(self, qubit: int) -> float:
        return float(self.qubit_property(qubit, "frequency")[0])

    def readout_error(self, qubit: int) -> float:
        return float(self.qubit_property(qubit, "readout_error")[0])

    def readout_length(self, qubit: int) -> float:
        return float(self.qubit_property(qubit, "readout_length")[0])

    def gate_error(self, gate: str, qubits: int | Iterable[int]) -> float:
        return float(self.gate_property(gate, qubits, "gate_error")[0])

    def gate_length(self, gate: str, qubits: int | Iterable[int]) -> float:
        return float(self.gate_property(gate, qubits, "gate_length")[0])

    def is_qubit_operational(self, qubit: int) -> bool:
        return _works(self.qubits[qubit])

    def is_gate_operational(self, gate: str, qubits: int | Iterable[int]) -> bool:
        return bool(self.gate_property(gate, qubits).get("gate_error", [0])[0] < 1)

    def faulty_qubits(self) -> list[int]:
        """Those whose stated error is 1."""
        return [n for n, each in enumerate(self.qubits) if not _works(each)]

    def faulty_gates(self) -> list[GateProperties]:
        return [each for each in self.gates if not _works(each.parameters)]


def _works(values: Sequence[Nduv]) -> bool:
    return all(each.value < 1 for each in values if each.name.endswith("_error"))


def _chosen(values: Sequence[Nduv], name: str | None, whose: str) -> Dated | dict[str, Dated]:
    named = {each.name: (each.value * _UNITS[each.unit], each.date) for each in values}
    if not named or (name and name not in named):
        raise BackendPropertyError(f"the device states no {name or 'properties'} for {whose}")
    return named[name] if name else named
