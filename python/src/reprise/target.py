"""What a device says that it can run."""

from collections.abc import Sequence
from dataclasses import asdict, dataclass
from typing import Self

from ._script.edition import adding
from ._wire import Json


@dataclass(frozen=True)
@adding("width", "params", since=1)
class NativeInstruction:
    """``name`` is as in Qiskit. No ``qubits`` means any. ``error`` is the probability that it goes wrong.

    A gate of the device's own has a ``width`` in qubits, and so many real ``params``. Circuits then list it by name.
    """

    name: str
    qubits: tuple[int, ...] = ()
    seconds: float | None = None
    error: float | None = None
    width: int = 0
    params: int = 0

    @classmethod
    def _parse(cls, each: Json) -> Self:
        own = each.get("width", 0), each.get("params", 0)
        return cls(each["name"], tuple(each.get("qubits", ())), each.get("seconds"), each.get("error"), *own)


@dataclass(frozen=True)
class Qubit:
    """Relaxation and dephasing times in seconds, and the frequency in hertz."""

    t1: float | None = None
    t2: float | None = None
    frequency: float | None = None


@dataclass(frozen=True)
class DeviceTarget:
    """A device's native instructions and its qubits, or none if it does not say.

    ``shot_seconds`` is what each shot takes besides them. ``dt`` is its time step in seconds, and
    the rest are constraints on timing, in such steps. 0 means none.
    """

    instructions: Sequence[NativeInstruction] = ()
    shot_seconds: float = 0
    dt: float = 0
    granularity: int = 0
    min_length: int = 0
    pulse_alignment: int = 0
    acquire_alignment: int = 0
    qubits: Sequence[Qubit] = ()

    @property
    def coupling_map(self) -> list[tuple[int, ...]] | None:
        """The ordered pairs that have an instruction, or None if the device names no pairs."""
        return sorted({each.qubits for each in self.instructions if len(each.qubits) == 2}) or None

    @classmethod
    def _parse(cls, target: Json) -> Self:
        return cls(
            instructions=tuple(map(NativeInstruction._parse, target.get("instructions", ()))),
            shot_seconds=target.get("shotSeconds", 0),
            dt=target.get("dt", 0),
            granularity=target.get("granularity", 0),
            min_length=target.get("minLength", 0),
            pulse_alignment=target.get("pulseAlignment", 0),
            acquire_alignment=target.get("acquireAlignment", 0),
            qubits=tuple(
                Qubit(each.get("t1"), each.get("t2"), each.get("frequency")) for each in target.get("qubits", ())
            ),
        )

    def _encode(self) -> Json:
        return asdict(self)
