"""Finds the cluster's devices and past jobs, as IBM's service does."""

import warnings
from collections.abc import Callable, Iterator, Sequence
from datetime import datetime
from itertools import islice
from typing import Any

from qiskit.providers.exceptions import QiskitBackendNotFoundError

from ..._script import host
from ..._wire import Json
from ...client import Client, SessionOptions, connect
from ...errors import ApiError, NotFound
from ...views import Device, Status
from ..backend import get_backend
from ..errors import CannotRun, as_qiskit
from ..job import RepriseJob
from .backend import IBMBackend
from .exceptions import RuntimeJobNotFound
from .job import RuntimeJobV2
from .models import BackendConfiguration, BackendStatus

# They choose and reach an account at IBM.
_ACCOUNT = frozenset(
    {"channel", "token", "url", "filename", "name", "instance", "proxies", "verify", "private_endpoint", "region"}
    | {"url_resolver", "plans_preference", "tags", "overwrite", "set_as_default"}
)
_FILTERS = {*BackendConfiguration.__dataclass_fields__, *BackendStatus.__dataclass_fields__, "num_qubits"}
_FRACTIONAL = {"rx", "rzz"}

_of_script: dict[str, RuntimeJobV2] = {}
"""The jobs of this script, which on a runner may read no others."""


def note_job(job: RuntimeJobV2) -> None:
    if host.SETTING:
        _of_script[job.job_id()] = job


def _leave_account(given: Json) -> None:
    if unknown := given.keys() - _ACCOUNT:
        raise TypeError(f"{min(unknown)} is not an argument of QiskitRuntimeService")
    if given.get("channel") == "local":
        raise CannotRun("channel cannot be 'local'; give a primitive a backend of fake_provider as its mode")
    if named := ", ".join(name for name, value in given.items() if value is not None):
        warnings.warn(f"Reprise uses its own client.json or login, and not an IBM account's {named}", stacklevel=3)


class QiskitRuntimeService:
    """Stands for the cluster of ``reprise.connect()``, or of ``client``. A ``project`` pays for its jobs."""

    def __init__(
        self,
        channel: str | None = None,
        token: str | None = None,
        *,
        client: Client | None = None,
        project: str | None = None,
        **account: Any,
    ) -> None:
        _leave_account({"channel": channel, "token": token} | account)
        self._options: SessionOptions = {"project": project} if project else {}
        with as_qiskit():
            self.client = client or connect()

    @staticmethod
    def save_account(token: str | None = None, **account: Any) -> None:
        """Saves nothing, and says so."""
        _leave_account({"token": token} | account)

    @as_qiskit()
    def _listed(self) -> list[tuple[Device, BackendStatus]]:
        listed = []
        for each in self.client._transport.call("ListDevices", {}).get("devices", ()):
            if (device := Device._parse(each)).domain == "quantum":
                state = "internal" if device.down else "active"
                listed.append(
                    (device, BackendStatus(device.name, "1", not device.down, each.get("reservations", 0), state))
                )
        return listed

    def _statuses(self) -> dict[str, BackendStatus]:
        return {device.name: status for device, status in self._listed()}

    def _matching(
        self,
        name: str | None = None,
        min_num_qubits: int | None = None,
        instance: str | None = None,
        dynamic_circuits: bool | None = None,
        filters: Callable[[IBMBackend], bool] | None = None,
        use_fractional_gates: bool | None = False,
        by_load: bool = False,
        **wanted: Any,
    ) -> Iterator[IBMBackend]:
        """A device is asked for its target only if a filter needs that."""
        if unknown := wanted.keys() - _FILTERS:
            raise CannotRun(f"backends cannot be chosen by {min(unknown)}; use {', '.join(sorted(_FILTERS))}")
        _leave_account({"instance": instance})
        if dynamic_circuits is not None:
            wanted["conditional"] = dynamic_circuits
        listed = self._listed()
        if by_load:
            listed.sort(key=lambda each: (each[1].pending_jobs, -each[0].size))
        for device, status in listed:
            if name not in (None, device.name, device.name.partition("/")[2]) or device.size < (min_num_qubits or 0):
                continue
            known = {"simulator": False, "local": False, "n_qubits": device.size, "num_qubits": device.size}
            known |= status.to_dict()
            if any(known.get(key, value) != value for key, value in wanted.items()):
                continue
            if use_fractional_gates and not device.has({"gates": sorted(_FRACTIONAL)}):
                continue
            with as_qiskit():
                backend = IBMBackend(self, device.name)
            stated = (getattr(backend.configuration(), key) == wanted[key] for key in wanted.keys() - known.keys())
            if all(stated) and (filters is None or filters(backend)):
                yield backend

    def backends(self, name: str | None = None, min_num_qubits: int | None = None, **filters: Any) -> list[IBMBackend]:
        """Takes IBM's filters, and any field of a backend's ``configuration()`` or ``status()``."""
        return list(self._matching(name, min_num_qubits, **filters))

    def least_busy(self, min_num_qubits: int | None = None, **filters: Any) -> IBMBackend:
        """Of the devices that work and have the fewest windows booked, it takes the widest."""
        asked: Json = {"min_num_qubits": min_num_qubits, **filters}
        if backend := next(self._matching(by_load=True, **dict(asked, operational=True)), None):
            return backend
        raise self._not_found(f"no working device has { ({key: it for key, it in asked.items() if it is not None}) }")

    def backend(self, name: str, instance: str | None = None, use_fractional_gates: bool | None = False) -> IBMBackend:
        """For the name of one of IBM's own devices, it gives the widest, with a warning."""
        found = self.backends(name, instance=instance, use_fractional_gates=use_fractional_gates)
        if (
            not found
            and name.startswith("ibm_")
            and (every := self.backends(use_fractional_gates=use_fractional_gates))
        ):
            found = [max(every, key=lambda each: each._devices[0].size)]
            warnings.warn(f"this cluster has no {name}, so {found[0].name} stands in for it", stacklevel=2)
        if len(found) != 1:
            which = f"is named {name!r}" + " and has use_fractional_gates" * bool(use_fractional_gates)
            raise self._not_found(f"{'more than one' if found else 'no'} device {which}")
        return found[0]

    def _not_found(self, problem: str) -> QiskitBackendNotFoundError:
        listed = ", ".join(f"{each.name} ({each.size} qubits)" for each, _ in self._listed()[:20]) or "none"
        return QiskitBackendNotFoundError(f"{problem}; there are {listed}. `reprise up --aer` has one of 156")

    def job(self, job_id: str) -> RuntimeJobV2:
        """Finds a job of yours, or one that was shared with you, from any process."""
        if job_id in _of_script:
            return _of_script[job_id]
        backend = get_backend(client=self.client)
        try:
            job = RuntimeJobV2(self, [backend.retrieve_job(each) for each in job_id.split("+")])
            with as_qiskit():
                job.shares[0].batch.session._await_log()
            job.status()
        except (NotFound, CannotRun) as error:
            raise RuntimeJobNotFound(f"there is no job {job_id!r}: {error}") from error
        return job

    def jobs(
        self,
        limit: int | None = 10,
        skip: int = 0,
        backend_name: str | None = None,
        pending: bool | None = None,
        program_id: str | None = None,
        *,
        job_tags: Sequence[str] | None = None,
        session_id: str | None = None,
        created_after: datetime | None = None,
        created_before: datetime | None = None,
        descending: bool = True,
    ) -> list[RuntimeJobV2]:
        """Lists your jobs of this module's primitives that have not expired, in the order of their sessions."""
        wanted = {"backend": backend_name, "program": program_id, "session": session_id}
        after, before = (each and each.astimezone() for each in (created_after, created_before))

        def matches(job: RuntimeJobV2) -> bool:
            if not job._about or any(value not in (None, job._about[key]) for key, value in wanted.items()):
                return False
            if (after or before) and (at := job.creation_date) and not (after or at) <= at <= (before or at):
                return False
            return set(job_tags or ()) <= set(job.tags) and (pending is None or pending != job.in_final_state())

        with as_qiskit():
            found = filter(matches, self._newest_first(job_tags or (), session_id))
            ordered = found if descending else reversed(list(found))
            return list(islice(ordered, skip, None if limit is None else skip + limit))

    def _newest_first(self, tags: Sequence[str], session_id: str | None) -> Iterator[RuntimeJobV2]:
        yield from reversed(_of_script.copy().values())
        backend = get_backend(client=self.client)
        for status in self._holders(tags, session_id):
            if status.id != host.JOB and not status.expired:
                (session := self.client.attach(status.id))._await_log()
                for batch in reversed(session.batches()):
                    yield RuntimeJobV2(self, [RepriseJob(backend, batch)])

    def _holders(self, tags: Sequence[str], session_id: str | None) -> list[Status]:
        """The Reprise jobs that may have such jobs among their batches."""
        try:
            if session_id:
                return [self.client.job(int(session_id.partition("-")[0])).status()]
            owner = self.client._transport.call("WhoAmI", {})["user"]
            return [each for each in self.client.runs(owner=owner, tags=tags) if each.script or each.name == "session"]
        except ApiError as error:
            if not host.SETTING or error.code != "permission_denied":
                raise
            return []

    @as_qiskit()
    def usage(self) -> Json:
        """Adds up the quotas of the service's project, or of all of yours. Time is counted only under a quota."""
        project = self._options.get("project")
        quotas = [each for name, each in self.client.usage().items() if project in (None, name)]
        used, limit = (sum(getattr(each, key).total_seconds() for each in quotas) for key in ("used", "allowance"))
        if not quotas:
            return {"usage_limit_seconds": None, "usage_limit_reached": False}
        return {
            "usage_consumed_seconds": used,
            "usage_limit_seconds": limit,
            "usage_remaining_seconds": max(limit - used, 0),
            "usage_limit_reached": used >= limit,
        }
