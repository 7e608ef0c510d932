"""Puts any Qiskit BackendV2 on a cluster.

python -m reprise.qiskit.agent agent-3 aer=qiskit_aer:AerSimulator --cluster reprise.toml
"""

import argparse
import logging
import os
import pickle
import pkgutil
import sys
import threading
import time
from collections.abc import Callable, Mapping, Sequence
from concurrent.futures import Future, ThreadPoolExecutor, wait
from contextlib import suppress
from typing import Any

from qiskit import QuantumCircuit
from qiskit.exceptions import QiskitError
from qiskit.providers import BackendV2, JobV1
from qiskit.transpiler.passes import GatesInBasis

from .. import provider
from .._wire import Json
from ..errors import RepriseError
from .export import IN_PLACE_MARK
from .listing import circuit_of, written_bits
from .natives import Natives
from .target import describe
from .translation import Translation
from .vendor_errors import is_lost, patiently
from .vendor_lists import Precedents
from .vendor_note import JobNote
from .vendor_results import positions, shots_in

# A service is asked about a job at first after so long, and then less often the longer it takes.
_LOCAL_POLL_S, _REMOTE_POLL_S, _LONGEST_POLL_S = 0.001, 0.06, 0.5
_FETCH_RETRIES = 3
# Some jobs move only while their result is asked for. Such a fetch ends with its job, but Qiskit's own may sleep on.
_FETCH_AFTER_S, _FETCH_GRACE_S = 1.0, 0.02
_UNANSWERED_BEFORE_FETCH = 10
# A backend keeps all of a result's different outcomes, or with memory all its shots, in several copies.
_MAX_RESULT_BITS = 1 << 27
# These compute in the process that calls them. Not all of their packages need be installed.
_SIMULATORS_PACKAGES = frozenset({"qiskit", "qiskit_aer", "qiskit_ibm_runtime"})
_LOCAL_SIMULATORS = frozenset({"AerBackend", "BasicSimulator", "GenericBackendV2", "FakeBackendV2"})
_RUN_OPTION, _WHOLE, _WHICH = "run option ", "the whole backend", "which backend"
_log = logging.getLogger("reprise.provider")


class BackendDevice(provider.Device):
    """Has ``backend.run`` run each command at most once, with ``run_options``, as a circuit named by its id.

    A circuit that is native already runs as it is. Any other is translated without optimising, on the same qubits if
    it names physical ones. One of a mitigated estimate fails if it would have to be routed.
    ``shot_seconds`` is what a shot takes besides its instructions; it defaults to the backend's repetition delay.
    Up to ``together`` circuits that are next go as one job. It defaults to the backend's ``max_circuits``, if that is a
    number, the backend is no local simulator, and ``run`` is not overridden. If such a job fails, so do all of them.
    ``qubits`` defaults to the backend's, or to 24 if it states none.
    ``isolated`` is as for :class:`reprise.provider.Device`, and defaults to whether the backend is one of Qiskit's
    local simulators, with neither it nor this class extended. Such a one follows every change, and runs in this
    process while it cannot be pickled. With ``isolated=True`` it then follows only options, as any other backend does.
    """

    def __init__(
        self,
        name: str,
        backend: BackendV2,
        *,
        qubits: int | None = None,
        shot_seconds: float | None = None,
        isolated: bool | None = None,
        together: int | None = None,
        **run_options: object,
    ) -> None:
        if not isinstance(backend, BackendV2):
            raise TypeError(f"device {name} needs a BackendV2, not a {type(backend).__name__}")
        self._isolated_unasked = isolated is None and type(self) is BackendDevice and _is_local_simulator(backend)
        qubits = qubits or patiently(lambda: backend.num_qubits) or 24
        super().__init__(name, qubits, isolated=isolated or self._isolated_unasked)
        self.backend, self._run_options = backend, run_options
        self._ends_with_its_process = type(self).run is BackendDevice.run and _is_local_simulator(backend)
        if together is None and type(self).run is BackendDevice.run and not _is_simulator(backend):
            with suppress(Exception):  # Lists only save time.
                together = int(backend.max_circuits)
        self.together, self._may_list, self._precedents = int(together or 0), True, Precedents()
        self._has_looked_for_a_job = False
        if shot_seconds is None:
            with suppress(Exception):
                shot_seconds = float(backend.default_rep_delay)
        self._shot_seconds = shot_seconds or 0
        self._status = provider.Status()

    def _forked(self) -> None:
        # If Qiskit or Aer had started their pools of threads, the fork has left those without any.
        os.environ["QISKIT_IN_PARALLEL"] = "TRUE"
        os.environ.pop("QISKIT_FORCE_THREADS", None)
        if aer_jobs := sys.modules.get("qiskit_aer.jobs.aerjob"):
            vars(aer_jobs)["DEFAULT_EXECUTOR"] = ThreadPoolExecutor(max_workers=1)
        self._inherited = self._state() or {}

    def _state(self) -> dict[str, bytes] | None:
        pickled = {_WHICH: pickle.dumps(id(self.backend))}
        if _is_local_simulator(self.backend):
            with suppress(Exception):
                return pickled | {_WHOLE: pickle.dumps((self.backend, self._run_options))}
        if self._isolated_unasked:
            return None  # Its process could miss a change, and give wrong shots.
        run_options = [(_RUN_OPTION + name, value) for name, value in self._run_options.items()]
        for name, value in [*(self.backend.options or {}).items(), *run_options]:
            with suppress(Exception):  # An executor, for one, cannot be sent.
                pickled[name] = pickle.dumps(value)
        return pickled

    def _adopt(self, state: dict[str, bytes]) -> None:
        changed = {name: pickle.loads(value) for name, value in state.items() if value != self._inherited.get(name)}
        if changed.pop(_WHICH, None) and _WHOLE not in state:
            raise RepriseError("the backend was replaced by one that its process cannot be sent; restart the provider")
        if _WHOLE in changed:
            self.backend, self._run_options = changed.pop(_WHOLE)
        for name, value in self._run_options.items():
            self._run_options[name] = changed.pop(_RUN_OPTION + name, value)
        if changed:
            self.backend.set_options(**changed)
        self._inherited = state

    def check(self) -> provider.Status:
        outage, target = patiently(self._asked)
        if target is None:
            raise RepriseError(f"{self.backend.name} is not operational: {outage}")
        if not self._has_looked_for_a_job:  # No window opens until the vendor has said what became of it.
            self._note.left()
            self._has_looked_for_a_job = True
        calibration = [[e.name, e.qubits, e.seconds, e.error] for e in target.instructions if e.seconds or e.error]
        version = self.backend.backend_version
        settings = {"backend": self.backend.name, "version": version and str(version), "gates": calibration}
        if (latest := provider.Status(target, settings)) != self._status:  # The kit sends each new object.
            self._status = latest
        return self._status

    def _asked(self) -> tuple[str | None, provider.DeviceTarget | None]:
        outage = _outage(self.backend)
        return outage, None if outage else describe(self.backend.target, self._shot_seconds)

    def run(self, command: provider.Command) -> object:
        circuit, _ = self._prepared(command)
        note = self._freed(command)
        result = self._finished(self._start(circuit, command), command, note)
        if not result.success:
            raise QiskitError(str(result.status))
        if isinstance(shots := _own(result, positions(result, [command.id]), command), Exception):
            raise shots
        self._precedents.ran([circuit])
        return shots

    def run_together(self, commands: Sequence[provider.Command]) -> Sequence[provider.Sampled | Exception]:
        first, seconds = commands[0], 0.0
        prepared: list[QuantumCircuit] = []
        with suppress(Exception):  # That one fails in its own turn.
            for command in commands if self._may_list else ():
                circuit, length = self._prepared(command)
                first.check(seconds := seconds + length)
                if not self._precedents.cover(circuit):
                    prepared = prepared or [circuit]
                    break
                prepared.append(circuit)
        if not prepared:
            return []
        try:
            note = self._freed(first)
        except Exception as error:
            return [error]
        commands = commands[: len(prepared)]
        try:
            result = self._finished(self._start(prepared, first), first, note)
            found = positions(result, [each.id for each in commands])
        except Exception as error:
            if len(prepared) == 1:
                return [error]
            cause = provider._failure(error)["error"]
            return [QiskitError(f"the job that this circuit was in failed, and may have run it: {cause}")] * len(
                prepared
            )
        if result.results and not found:
            self._may_list = False
            _log.warning("%s gives results that cannot be told apart, so it now gets single circuits", self.name)
        if not result.results and not result.success:
            return [QiskitError(str(result.status))] * len(prepared)
        outcomes = [_own(result, found, each) for each in commands]
        ran = [circuit for circuit, own in zip(prepared, outcomes, strict=True) if not isinstance(own, Exception)]
        self._precedents.ran(ran)
        return outcomes

    @property
    def _note(self) -> JobNote:
        return JobNote(f"{self._agent} {self.name}", self.backend)

    def _freed(self, command: provider.Command) -> JobNote:
        """Ends the job that a crash has left. Only a process that is given a command surely holds the device."""
        if (left := (note := self._note).left()) is not None:
            with suppress(Exception):  # Its result is nobody's.
                _awaited(left, command, self._least_poll, is_unwanted=True)
        note.clear()
        command.check()
        return note

    def _finished(self, job: JobV1, command: provider.Command, note: JobNote) -> Any:
        note.write(job)
        try:
            return _awaited(job, command, self._least_poll)
        finally:
            note.clear()

    def _memory(self, command: provider.Command) -> Json:
        return {"memory": True} if command.stream and "memory" in (self.backend.options or ()) else {}

    def _prepared(self, command: provider.Command) -> tuple[QuantumCircuit, float]:
        """Returns a command's native circuit and the seconds of a shot, unless it is too large or too long."""
        measured, bits = set(written_bits(command.circuit["instructions"])), command.circuit["bits"]
        kept = command.shots if self._memory(command) else min(command.shots, 1 << len(measured))
        if kept * bits > _MAX_RESULT_BITS:
            raise provider._misfit("the result would take too much of the device's memory", _MAX_RESULT_BITS // bits)
        circuit = self._native(command.circuit, command.id, IN_PLACE_MARK in command.program, command)
        command.check(seconds := self._shot_seconds + self._duration(circuit))
        return circuit, seconds

    def _start(self, circuits: QuantumCircuit | list[QuantumCircuit], first: provider.Command) -> JobV1:
        return self.backend.run(circuits, **(self._run_options | {"shots": first.shots} | self._memory(first)))

    @property
    def _least_poll(self) -> float:
        return _LOCAL_POLL_S if _is_simulator(self.backend) else _REMOTE_POLL_S

    def _native(
        self, listing: Json, name: str, in_place: bool = False, command: provider.Command | None = None
    ) -> QuantumCircuit:
        target = patiently(lambda: self.backend.target)
        circuit = circuit_of(listing, name, Natives(target))
        found: dict[str, Any] = {}
        GatesInBasis(target=target)(circuit, found)
        if found["all_gates_in_basis"]:
            return circuit
        translation = patiently(lambda: Translation.of(self.backend, listing, name, in_place))
        return translation.apart(command) if command and translation.is_long else translation.here()

    def _duration(self, circuit: QuantumCircuit) -> float:
        target = patiently(lambda: self.backend.target)
        try:
            return float(circuit.estimate_duration(target))
        except QiskitError:  # It has control flow, or the backend has no durations.
            return 0


def _is_local_simulator(backend: BackendV2) -> bool:
    """Equipment may hold a simulator as its model, or extend one for its target, and would be cut off by a fork."""
    is_stock = type(backend).__module__.partition(".")[0] in _SIMULATORS_PACKAGES and "run" not in vars(backend)
    return is_stock and _is_simulator(backend)


def _is_simulator(backend: BackendV2) -> bool:
    return any(kind.__name__ in _LOCAL_SIMULATORS for kind in type(backend).__mro__)


def _outage(backend: BackendV2) -> str | None:
    """Qiskit defines no status, so vendors give IBM's object, a truth value, a word, or nothing."""
    try:
        status: Any = getattr(backend, "status", None)
        status = status() if callable(status) else status
    except NotImplementedError:
        return None
    word = str(getattr(status, "name", status))
    if status is False or not getattr(status, "operational", True) or word.lower() in ("offline", "retired"):
        return str(getattr(status, "status_msg", None) or f"its status is {word}")
    return None


def _own(result: Any, found: Mapping[str, int], command: provider.Command) -> provider.Sampled | Exception:
    if command.id not in found:
        return RepriseError(
            f"none of the {len(result.results)} results of the backend's job is known to be this circuit's"
        )
    try:
        return shots_in(result.data(found[command.id]), command)
    except Exception as error:
        return error


def _in_background(work: Callable[[], Any]) -> Future[Any]:
    """An executor's thread would keep the process from ending."""
    future: Future[Any] = Future()

    def carry_out() -> None:
        try:
            future.set_result(work())
        except BaseException as error:
            future.set_exception(error)

    threading.Thread(target=carry_out, daemon=True).start()
    return future


def _says_it_runs(job: JobV1) -> bool:
    with suppress(Exception):
        return not job.in_final_state()
    return False


def _awaited(
    job: JobV1, command: provider.Command, least_poll: float = _LOCAL_POLL_S, *, is_unwanted: bool = False
) -> Any:
    """A job keeps the device until it is known to have ended, so that no two ever run at once."""
    began, cancelled, failures, unanswered = time.monotonic(), False, 0, 0
    fetch: Future[Any] | None = None
    fetch_at, has_status = began + _FETCH_AFTER_S, True
    while True:
        # A result shows the end too, unless the job denies it. Asking waits, and this thread must be free to cancel.
        if fetch and fetch.done():
            if (error := fetch.exception()) and not (has_status or is_lost(error)):
                raise error
            if not error and not _says_it_runs(job):
                return fetch.result()
            if not error or is_lost(error) or unanswered >= _UNANSWERED_BEFORE_FETCH:
                fetch, fetch_at = None, time.monotonic() + _FETCH_AFTER_S
        try:
            if has_status and job.in_final_state():
                break
            unanswered = 0
        except NotImplementedError:
            fetch_at, has_status = began, False
        except Exception:
            if not failures:
                _log.warning("cannot tell whether command %s has ended; asking on", command.id, exc_info=True)
            failures, unanswered = failures + 1, unanswered + 1
        if not fetch and time.monotonic() >= fetch_at:
            fetch = _in_background(job.result)
        least = max(least_poll, _LOCAL_POLL_S * 2 ** min(failures, 10))
        pause = min(least + (time.monotonic() - began) / 20, _LONGEST_POLL_S)
        if is_unwanted or command.abandoned.is_set():
            if not cancelled:
                with suppress(Exception):  # It is tried again.
                    job.cancel()
                    cancelled = True
            time.sleep(pause)
        else:
            command.abandoned.wait(pause)
    if fetch and wait([fetch], _FETCH_GRACE_S).done and not fetch.exception():
        return fetch.result()
    # The result is there, and device time was spent on it, so a broken connection is worth a few more tries.
    for _ in range(_FETCH_RETRIES):
        try:
            return job.result()
        except Exception as error:
            if not is_lost(error):
                raise
        command.abandoned.wait(_LONGEST_POLL_S)
    return job.result()


def serve(
    backends: Mapping[str, BackendV2], node: str, cluster: str | os.PathLike[str] = "reprise.toml", **options: Any
) -> None:
    """Serves each backend as the device of its name; see :func:`reprise.provider.serve`."""
    provider.serve([BackendDevice(name, backend) for name, backend in backends.items()], node, cluster, **options)


def _load(spec: str) -> tuple[str, BackendV2]:
    name, _, where = spec.partition("=")
    try:
        found = pkgutil.resolve_name(where)
    except (ValueError, ImportError, AttributeError) as error:
        raise argparse.ArgumentTypeError(f"cannot load {spec}: {error}") from error
    return name, found() if callable(found) else found


def main() -> None:
    parser = argparse.ArgumentParser(prog="python -m reprise.qiskit.agent", description="Serve Qiskit backends.")
    parser.add_argument("node", help="the agent's name, from `reprise cluster add-agent`")
    parser.add_argument("devices", nargs="+", type=_load, metavar="NAME=MODULE:BACKEND", help="a backend, or its maker")
    parser.add_argument("--cluster", default="reprise.toml", help="the cluster's configuration file")
    parser.add_argument("--standby", action="store_true", help="take over only once no other process has the devices")
    parser.add_argument("--stops-within", type=float, metavar="SECONDS", help="how long a job may outlive this process")
    given = parser.parse_args()
    try:
        devices = [BackendDevice(*each) for each in given.devices]
        provider.serve(devices, given.node, given.cluster, standby=given.standby, stops_within=given.stops_within)
    except (RepriseError, TypeError, ValueError) as error:
        sys.exit(f"reprise: {error}")
    except KeyboardInterrupt:
        pass


if __name__ == "__main__":
    main()
