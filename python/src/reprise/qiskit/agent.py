"""Puts any Qiskit BackendV2 on a cluster.

python -m reprise.qiskit.agent agent-3 aer=qiskit_aer:AerSimulator --cluster reprise.toml
"""

import argparse
import functools
import logging
import os
import pickle
import pkgutil
import random
import sys
import threading
import time
from collections import Counter
from collections.abc import Mapping, Sequence
from concurrent.futures import ThreadPoolExecutor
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
from .listing import circuit_of, shot_reader, written_bits
from .natives import Natives
from .target import describe
from .translation import Translation

# A service is asked about a job at first after so long, and then less often the longer it takes.
_LOCAL_POLL_S, _REMOTE_POLL_S, _LONGEST_POLL_S = 0.001, 0.06, 0.5
_FETCH_RETRIES = 3
# Together well within the 30 s that the kit waits for a check.
_STATUS_RETRIES, _STATUS_PAUSE_S = 5, 2.0
_UNANSWERED_BEFORE_FETCH = 10
# A backend keeps all of a result's different outcomes, or with memory all its shots, in several copies.
_MAX_RESULT_BITS = 1 << 27
# These compute in the process that calls them. Not all of their packages need be installed.
_SIMULATORS_PACKAGES = frozenset({"qiskit", "qiskit_aer", "qiskit_ibm_runtime"})
_LOCAL_SIMULATORS = frozenset({"AerBackend", "BasicSimulator", "GenericBackendV2", "FakeBackendV2"})
_RUN_OPTION, _WHOLE, _WHICH = "run option ", "the whole backend", "which backend"
_log = logging.getLogger("reprise.provider")


class BackendDevice(provider.Device):
    """Calls ``backend.run`` at most once for each command, with ``run_options``, on a circuit named by its id.

    A circuit that is native already runs as it is. Any other is translated without optimising, on the same qubits if
    it names physical ones. One of a mitigated estimate fails if it would have to be routed.
    ``shot_seconds`` is what a shot takes besides its instructions; it defaults to the backend's repetition delay.
    Up to ``together`` circuits that are next go as one job. It defaults to the backend's ``max_circuits``, if that is a
    number, the backend is no local simulator, and ``run`` is not overridden.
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
        super().__init__(name, qubits or backend.num_qubits or 24, isolated=isolated or self._isolated_unasked)
        self.backend, self._run_options = backend, run_options
        self._ends_with_its_process = type(self).run is BackendDevice.run and _is_local_simulator(backend)
        if together is None and type(self).run is BackendDevice.run and not _is_simulator(backend):
            together = backend.max_circuits
        self.together = int(together or 0)
        if shot_seconds is None:
            shot_seconds = getattr(backend, "default_rep_delay", None) or 0
        self._shot_seconds = shot_seconds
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
        for name, value in [*self.backend.options.items(), *run_options]:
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
        if hasattr(self.backend, "status") and not (status := self._asked_status()).operational:
            raise RepriseError(f"{self.backend.name} is not operational: {status.status_msg}")
        target = describe(self.backend.target, self._shot_seconds)
        calibration = [[e.name, e.qubits, e.seconds, e.error] for e in target.instructions if e.seconds or e.error]
        settings = {"backend": self.backend.name, "version": self.backend.backend_version, "gates": calibration}
        if (latest := provider.Status(target, settings)) != self._status:  # The kit sends each new object.
            self._status = latest
        return self._status

    def _asked_status(self) -> Any:
        """A service refuses a request now and then, which is no reason to cancel the job that it runs."""
        for _ in range(_STATUS_RETRIES):
            with suppress(Exception):
                return self.backend.status()
            time.sleep(_STATUS_PAUSE_S)
        return self.backend.status()

    def run(self, command: provider.Command) -> object:
        circuit, _ = self._prepared(command)
        result = _awaited(self._start(circuit, command), command, self._least_poll)
        if not result.success:
            raise QiskitError(str(result.status))
        return self._sampled(result.data(0), command)

    def run_together(self, commands: Sequence[provider.Command]) -> Sequence[provider.Sampled | Exception]:
        first, prepared, seconds = commands[0], [], 0.0
        with suppress(Exception):  # That one fails in its own turn.
            for command in commands:
                circuit, length = self._prepared(command)
                first.check(seconds := seconds + length)
                prepared.append(circuit)
        if not prepared:
            return []
        try:
            first.check()
            result = _awaited(self._start(prepared, first), first, self._least_poll)
            return [self._nth_of(result, n, command) for n, command in enumerate(commands[: len(prepared)])]
        except Exception as error:  # Any of them may have run.
            return [error] * len(prepared)

    def _nth_of(self, result: Any, position: int, command: provider.Command) -> provider.Sampled | Exception:
        try:
            return self._sampled(result.data(position), command)
        except Exception as error:
            return error

    def _memory(self, command: provider.Command) -> Json:
        return {"memory": True} if command.stream and "memory" in self.backend.options else {}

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

    def _sampled(self, data: Json, command: provider.Command) -> provider.Sampled:
        if "counts" not in data and not list(written_bits(command.circuit["instructions"])):
            data = {"counts": {"0x0": command.shots}}
        shots = data.get("memory") if self._memory(command) else None
        if shots is None:
            # The backend keeps no order. A sorted one would look like a drift that never happened.
            shots = list(Counter(data["counts"]).elements())
            random.shuffle(shots)
        return provider.Sampled(list(map(functools.cache(shot_reader(command.circuit)), shots)))

    def _native(
        self, listing: Json, name: str, in_place: bool = False, command: provider.Command | None = None
    ) -> QuantumCircuit:
        circuit = circuit_of(listing, name, Natives(self.backend.target))
        found: dict[str, Any] = {}
        GatesInBasis(target=self.backend.target)(circuit, found)
        if found["all_gates_in_basis"]:
            return circuit
        translation = Translation.of(self.backend, listing, name, in_place)
        return translation.apart(command) if command and translation.is_long else translation.here()

    def _duration(self, circuit: QuantumCircuit) -> float:
        try:
            return float(circuit.estimate_duration(self.backend.target))
        except QiskitError:  # It has control flow, or the backend has no durations.
            return 0


def _is_local_simulator(backend: BackendV2) -> bool:
    """Equipment may hold a simulator as its model, or extend one for its target, and would be cut off by a fork."""
    is_stock = type(backend).__module__.partition(".")[0] in _SIMULATORS_PACKAGES and "run" not in vars(backend)
    return is_stock and _is_simulator(backend)


def _is_simulator(backend: BackendV2) -> bool:
    return any(kind.__name__ in _LOCAL_SIMULATORS for kind in type(backend).__mro__)


def _awaited(job: JobV1, command: provider.Command, least_poll: float = _LOCAL_POLL_S) -> Any:
    """A job keeps the device until it is known to have ended, so that no two ever run at once."""
    began, cancelled, failures = time.monotonic(), False, 0
    fetched: list[Any] = []
    fetcher, unanswered = threading.Thread(), 0

    def fetch() -> None:
        with suppress(Exception):
            fetched.append(job.result())

    while True:
        if fetched:
            return fetched[0]
        # A result also shows that the job has ended. Asking waits for that, and this thread must be free to cancel.
        if unanswered >= _UNANSWERED_BEFORE_FETCH and not fetcher.is_alive():
            fetcher = threading.Thread(target=fetch, daemon=True)
            fetcher.start()
        try:
            if job.in_final_state():
                break
            unanswered = 0
        except Exception:
            if not failures:
                _log.warning("cannot tell whether command %s has ended; asking on", command.id, exc_info=True)
            failures, unanswered = failures + 1, unanswered + 1
        least = max(least_poll, _LOCAL_POLL_S * 2 ** min(failures, 10))
        pause = min(least + (time.monotonic() - began) / 20, _LONGEST_POLL_S)
        if command.abandoned.is_set():
            if not cancelled:
                with suppress(Exception):  # It is tried again.
                    job.cancel()
                    cancelled = True
            time.sleep(pause)
        else:
            command.abandoned.wait(pause)
    # The result is there, and device time was spent on it, so a broken connection is worth a few more tries.
    for _ in range(_FETCH_RETRIES):
        with suppress(ConnectionError, TimeoutError):
            return job.result()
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
