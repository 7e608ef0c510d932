"""A device of the cluster, with the methods of IBM's backends."""

from datetime import datetime
from typing import TYPE_CHECKING, Any

from qiskit.circuit import CONTROL_FLOW_OP_NAMES, Gate
from qiskit.providers import BackendV2
from qiskit.transpiler import Target

from ..._batching import MAX_SHOTS
from ..backend import RepriseBackend
from ..errors import CannotRun
from .models import BackendConfiguration, BackendProperties, BackendStatus

if TYPE_CHECKING:
    from .service import QiskitRuntimeService

# For so long at most, a job keeps the device before it queues again.
_TURN_S = 60


def configuration_of(backend: BackendV2) -> BackendConfiguration:
    target, names = backend.target, sorted(backend.target.operation_names)
    coupling = target.build_coupling_map()
    return BackendConfiguration(
        backend.name,
        backend.backend_version,
        n_qubits=target.num_qubits,
        basis_gates=[name for name in names if isinstance(target.operation_from_name(name), Gate)],
        supported_instructions=names,
        coupling_map=coupling and sorted(map(list, coupling.get_edges())),
        dt=target.dt,
        conditional=not CONTROL_FLOW_OP_NAMES.isdisjoint(names),
        max_shots=MAX_SHOTS,
    )


class Configured(BackendV2):
    """Has the fields of its configuration as attributes."""

    def configuration(self) -> BackendConfiguration:
        return configuration_of(self)

    def __getattr__(self, name: str) -> Any:
        if name not in BackendConfiguration.__dataclass_fields__:
            raise AttributeError(f"{type(self).__name__!r} object has no attribute {name!r}")
        return getattr(self.configuration(), name)


class IBMBackend(RepriseBackend, Configured):
    """Its ``name`` is the device's."""

    def __init__(self, service: "QiskitRuntimeService", device: str) -> None:
        super().__init__(service.client, device, _TURN_S, service._options)
        self.name, self.service = device, service
        self._properties: BackendProperties | None = None

    def __repr__(self) -> str:
        return f"<IBMBackend({self.name!r})>"

    def status(self) -> BackendStatus:
        return self.service._statuses()[self.name]

    def refresh(self) -> None:
        """Reads the target and the properties again, when they are next needed."""
        self._target = self._coupling_map = self._properties = None

    def properties(self, refresh: bool = False, datetime: datetime | None = None) -> BackendProperties:
        """Of the gates that a device has between any qubits, it lists only cx and cz."""
        if datetime is not None:
            raise CannotRun("datetime: a device has no earlier properties; a result's metadata has its settings")
        if refresh:
            self.refresh()
        if self._properties is None:
            self._properties = BackendProperties.of(self.name, self.backend_version, self._target_for_aer())
        return self._properties

    def target_history(self, datetime: datetime | None = None) -> Target:
        self.properties(True, datetime)
        return self.target
