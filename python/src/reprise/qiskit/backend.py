"""The BackendV2."""

import copy
import warnings
from collections.abc import Iterable, Iterator, Sequence
from contextlib import AbstractContextManager, contextmanager, suppress
from dataclasses import replace
from numbers import Integral
from typing import Any, Self, Unpack

from qiskit import QuantumCircuit
from qiskit.providers import BackendV2, Options
from qiskit.transpiler import CouplingMap, Target
from qiskit.transpiler.passes import CheckMap
from qiskit.transpiler.preset_passmanagers.plugin import list_stage_plugins

from .._amending import Tags, named_tags, texts_of
from .._bookings import takes_commands
from .._script import edition, strands
from .._wire import Json, Seconds, seconds_of
from ..client import Client, SessionOptions, connect
from ..errors import ApiError
from ..queueing import split_options
from ..session import Command, Session
from ..target import DeviceTarget
from . import aer, natives
from .definitions import check_subclasses
from .errors import BackendNotFound, CannotRun, as_qiskit
from .export import command_of, metadata_of
from .job import RepriseJob
from .needs import placement
from .routing import check_routing
from .sweeps import row_by_row
from .target import UNRESTRICTED, common_to, target_of


@as_qiskit()
def get_backend(
    device: str | Session = "quantum",
    *,
    client: Client | None = None,
    seconds: Seconds = 60,
    # As for Client.session, which says when to set it (journal/sessions-keep-their-device.md).
    move: bool = False,
    **options: Unpack[SessionOptions],
) -> "RepriseBackend":
    """Returns a backend for one quantum device, for any that can run each job, or for a booking or session.

    It runs in its owner's booking of the device, if one is in the way. Otherwise it waits in the queue for turns
    of up to ``seconds``, and pays for what it uses. ``options`` are those of ``Client.session``.
    A run or session stays on the device of its first result, unless it may ``move`` when that fails.
    """
    if not isinstance(device, Session):
        return RepriseBackend(client or connect(), device, seconds, options, move)
    if options or move:
        raise TypeError(f"{min(options, default='move')} belongs to the session's job; give it when you book")
    name = device.hold().device
    if device._args.get("move", device._args["renew"]):  # An earlier release's session may always move.
        name = device._args["device"]
    backend = RepriseBackend(client or Client(device._transport), name, seconds, options)
    backend.held = device
    return backend


class RepriseBackend(BackendV2):
    """Each ``run`` waits for its own turn, unless its owner has a booking or it comes from :meth:`session`."""

    _choice: dict[str, Session | None] | None = None
    """Is shared by the copies of a session that took a booking's device. Its first job may go "elsewhere"."""
    _unplacing: list[str] | None = None
    """The devices on which any qubits can meet, once that has been asked."""
    _avoided: Sequence[str] = ()

    def __init__(
        self, client: Client, device: str, seconds: Seconds, options: SessionOptions, move: bool = False
    ) -> None:
        super().__init__(
            name=f"reprise:{device}", description="A quantum device of a Reprise grid", backend_version="1"
        )
        self._queue, self._session_options = split_options(options)[0], options
        self._devices = [
            each for each in client.devices() if each.domain == "quantum" and device in ("quantum", each.name)
        ]
        if not self._devices:
            raise BackendNotFound("not_found", f"there is no quantum device {device!r}; Client.devices() lists them")
        self._devices = [each for each in self._devices if each.has(self._queue["needs"])]
        if not self._devices:
            raise BackendNotFound("not_found", f"no device {device!r} has {self._queue['needs']}; see Client.devices()")
        self._target: Target | None = None
        self._description = UNRESTRICTED
        self._is_described = False
        self._describing = strands.shared("target")
        self._device = device
        self._seconds = seconds
        self._move = move
        self._joined: Session | None = None
        self._may_join = True
        self.client = client
        self.held: Session | None = None
        """The session in which this backend runs, if any."""

    @classmethod
    def _default_options(cls) -> Options:
        return Options(shots=1024, memory=False, seed_simulator=None)

    @property
    def target(self) -> Target:
        """The device's own, as it was when first read. For any device, theirs if they agree, or else all gates."""
        if self._target is None:
            with strands.entered(self._describing):
                self._description = self._described()
            self._is_described = self._description is not UNRESTRICTED  # A pickle keeps no identity.
            self._target = target_of(self._description, max(each.size for each in self._devices))
        return self._target_for_aer() if aer.is_asking() else self._target

    @property
    def coupling_map(self) -> CouplingMap | None:
        """None if any qubits can meet."""
        if aer.is_asking():
            return self._target_for_aer().build_coupling_map() or CouplingMap()
        return super().coupling_map

    def _may_place_qubits(self) -> bool:
        """Whether a device may have to choose the physical qubits of a circuit that has no layout."""
        return self.target.build_coupling_map() is not None or not self._is_described

    @as_qiskit()
    def _without_placing(self, devices: Sequence[str] = ()) -> Self | None:
        """The same backend for only those devices, that never choose a circuit's qubits. None if it has none."""
        if self._unplacing is None:
            with strands.entered(self._describing):
                self._unplacing = [each.name for each in self._devices if self._joins_any_qubits(each.name)]
        if not self._unplacing or not set(devices) <= set(self._unplacing):
            return None
        twin = copy.copy(self)
        twin._devices = [each for each in self._devices if each.name in self._unplacing]
        twin._avoided = [each.name for each in self._devices if each.name not in self._unplacing]
        return None if self._device in twin._avoided else twin

    @as_qiskit()
    def _without_placing_newcomers(self) -> Self:
        """The same backend, which also avoids such devices that have joined since it was made."""
        if self._device != "quantum":
            return self
        known = {each.name for each in self._devices}.union(self._avoided)
        others = (each for each in self.client.devices() if each.domain == "quantum" and each.name not in known)
        names = [each.name for each in others if each.has(self._queue["needs"])]
        if not (placing := [name for name in names if not self._joins_any_qubits(name)]):
            return self
        twin = copy.copy(self)
        twin._avoided = [*self._avoided, *placing]
        return twin

    def _joins_any_qubits(self, device: str) -> bool:
        with suppress(ApiError):
            described = self.client.describe(device)
            return bool(described.instructions) and described.coupling_map is None
        return False

    def _may_move_qubits(self, circuit: QuantumCircuit) -> bool:
        """Whether a device may measure other physical qubits than the circuit says."""
        if not self._may_place_qubits():
            return False
        joins = any(len(each.qubits) > 2 and not each.is_directive() for each in circuit.data)
        if circuit.layout is None or not self._is_described or joins:
            return True
        found: Json = {}
        CheckMap(self.target)(circuit, found)
        return not found["is_swap_mapped"]

    def _target_for_aer(self) -> Target:
        qubits = self.target.num_qubits  # That reads the description.
        return aer.spelled_out(self._description, qubits)

    @as_qiskit()
    def _described(self) -> DeviceTarget:
        common, widest = None, max(self._devices, key=lambda each: (each.size, not each.down))
        for device in [each for each in self._devices if each is widest or not each.down]:
            try:
                own = replace(self.client.describe(device.name), shot_seconds=0)
            except ApiError as error:
                if error.code not in ("failed_precondition", "unimplemented"):
                    raise
                warnings.warn(f"{device.name} cannot be described ({error}); assuming all gates", stacklevel=2)
                return UNRESTRICTED
            if len(self._devices) > 1:
                own = replace(own, qubits=())
            if not own.instructions or not (common := common_to(common or own, own)):
                return UNRESTRICTED
        return common or UNRESTRICTED

    def get_translation_stage_plugin(self) -> str | None:
        return "reprise" if "reprise" in list_stage_plugins("translation") else None

    @property
    def max_circuits(self) -> None:
        return None

    def __deepcopy__(self, memo: dict[int, object]) -> Self:
        """Libraries copy backends with their settings. The copy shares the connections."""
        twin = copy.copy(self)
        twin._options = copy.deepcopy(self.options, memo)
        return twin

    @contextmanager
    def session(self, *, idle: Seconds = 30, expire: Seconds = 3600, move: bool | None = None) -> Iterator[Self]:
        """Yields a backend whose runs share one reservation; see ``Client.session``. ``move`` defaults to its own."""
        bound = self._bound(idle, expire, move)
        if self.held or self._choice is not None:
            yield bound
            return
        # Errors of the caller's own block pass unchanged.
        try:
            yield bound
        except BaseException as error:
            if own := bound._session():
                own.__exit__(type(error), error)
            raise
        if own := bound._session():
            with as_qiskit():
                own.__exit__(None)

    def _bound(self, idle: Seconds, expire: Seconds, move: bool | None = None) -> Self:
        """The caller closes its ``_session()``, unless this backend is a session's already."""
        bound = copy.deepcopy(self)
        bound._move = move = self._move if move is None else move
        if not self.held and (booking := self._own_booking()):
            bound._joined = booking
            if not move:  # Its runs may outlast the booking.
                with as_qiskit():
                    bound._device = booking.hold().device
                if self._device == "quantum":
                    bound._choice = {}
        if not self.held and self._choice is None:
            bound._idle, bound._expire = idle, expire
            if not bound._joined:
                bound.held = bound._new_session(self._device)
        return bound

    @as_qiskit()
    def _new_session(self, device: str) -> Session:
        return self.client.session(
            device, self._seconds, idle=self._idle, expire=self._expire, move=self._move, **self._session_options
        )

    def _session(self) -> Session | None:
        return self.held or (self._choice or {}).get("elsewhere")

    def _choose(self, unfit: Sequence[str]) -> None:
        """Leaves a booking whose device does not suit the session's first job."""
        if self._choice == {}:
            own = self._new_session("quantum") if self._device in unfit else None
            if self._choice.setdefault("elsewhere", own) is not own and own:  # Another thread was first.
                own.close()

    @as_qiskit()
    def run(
        self, run_input: QuantumCircuit | Iterable[QuantumCircuit], *, tags: Tags = (), **options: Any
    ) -> RepriseJob:
        """Submits circuits, with the options ``shots`` and ``memory``. ``tags`` go to the job that runs them."""
        if unknown := options.keys() - set(self.options):
            raise TypeError(f"{min(unknown)} is not an option of this backend; use shots or memory")
        chosen = dict(self.options) | {name: value for name, value in options.items() if value is not None}
        if chosen["seed_simulator"] is not None:
            raise ValueError("a device cannot be seeded; to see the same samples again, use retrieve_job")
        commands, metadata = [], []
        with self._exporting():
            # A generator may change its circuit for the next one.
            for circuit in [run_input] if isinstance(run_input, QuantumCircuit) else run_input:
                self._check_circuit(circuit)
                commands.append(replace(command_of(circuit), shots=chosen["shots"]))
                metadata.append(metadata_of(circuit))
        return self._tagged(tags).start(commands, bool(chosen["memory"]), metadata)

    def _check_circuit(self, circuit: QuantumCircuit) -> None:
        check_subclasses(circuit)
        check_routing(circuit, self._is_coupled)

    def _is_coupled(self) -> bool:
        if not edition.is_before(2):
            _ = self.target  # This reads the description.
        return self._description.coupling_map is not None

    def _exporting(self) -> AbstractContextManager[None]:
        return natives.offered(() if edition.is_before(1) else {name for each in self._devices for name in each.gates})

    def _tagged(self, tags: Tags) -> Self:
        if not (added := named_tags(tags)):
            return self
        twin = copy.copy(self)
        twin._session_options = self._session_options | {"tags": self._tags | added}
        return twin

    @property
    def _tags(self) -> dict[str, str]:
        return texts_of(self._session_options.get("tags") or ())

    @as_qiskit()
    def start(
        self, commands: Sequence[Command], stream: bool, metadata: Sequence[Json] = (), timed: Json | None = None
    ) -> RepriseJob:
        """Submits circuits that have been exported already. session.star says what ``timed`` may hold."""
        rules: Json = {"stream": stream, "counts_only": True} | ({"timed": timed} if timed else {})
        rules |= placement([each.label["needs"] for each in commands], self._devices)
        avoided = {"avoid": self._avoided} if self._avoided else {}
        rules |= avoided | {"unfit": [*rules["unfit"], *self._avoided]}
        self._choose(rules["unfit"])
        held = self._session()
        named = {} if self._device == "quantum" or held is not self.held else {"device": self._device}
        commands = [_wanting(each, {"memory": stream} | named | avoided) for each in commands]
        if shared := held or (self._own_booking(rules["unfit"]) if self._may_join else None):
            if timed and timed.keys() - {"about"} and not shared._keeps_time:
                problem = f"session {shared.id} began under an earlier release, so it cannot limit a job's time"
                advice = "leave out max_execution_time and max_time, or start anew after `reprise cluster finalize`"
                raise CannotRun(f"{problem}; {advice}")
            if not shared._takes_sweeps:
                commands = list(row_by_row(commands))
            if not self._tags.items() <= shared.job._line.status.tags.items():
                shared.job.tag(self._tags)
            if not held:
                rules |= {"then": seconds_of(self._seconds), "queue": self._queue} | named
            return RepriseJob(self, shared._submit(commands, self.options.shots, rules), metadata)
        session = self.client.session(self._device, self._seconds, expire=60, move=self._move, **self._session_options)
        return RepriseJob(self, session._submit_alone(commands, self.options.shots, rules), metadata, alone=True)

    def _spread(self, devices: int | Sequence[str], move: bool = True) -> list[Self]:
        """Returns a backend for each share of a batch. Shares for any device may ``move``."""
        if isinstance(devices, Integral):
            if devices < 1:
                raise CannotRun(f"devices is {devices}; give 1 or more, or a list of names")
            if devices == 1:
                return [self]
        elif isinstance(devices, str) or not isinstance(devices, Sequence):
            raise TypeError(f"devices is {devices!r}; give a whole number, or a list of names")
        if self.held or self._joined or self._device != "quantum":
            raise CannotRun("this backend has one device; to use several, pass get_backend() itself, outside a session")
        if isinstance(devices, Sequence):
            if not devices or len(set(devices)) < len(devices):
                raise CannotRun(f"devices is {devices!r}; name one or more, each once")
            return [self._only(name) for name in devices]
        shares = [copy.copy(self) for _ in range(min(devices, len(self._devices)))]
        for share in shares:
            share._move, share._may_join = move, share is shares[0]
        return shares

    def _only(self, name: str) -> Self:
        one = copy.copy(self)
        one._device, one._devices = name, [each for each in self._devices if each.name == name]
        if not one._devices:
            raise BackendNotFound("not_found", f"this backend has no device {name!r}; Client.devices() lists them")
        return one

    @as_qiskit()
    def _own_booking(self, unfit: Sequence[str] = ()) -> Session | None:
        is_named = self._device != "quantum"
        if self._joined and (is_named or not unfit) and takes_commands(self._joined):
            return self._joined
        suited = [self._device] if is_named else [each.name for each in self._devices if each.name not in unfit]
        return self.client._bookings.in_the_way(self._device, suited, self._seconds, self._session_options)

    @as_qiskit()
    def retrieve_job(self, job_id: str) -> RepriseJob:
        """Finds a job again by its ``job_id()``, with those of its circuits' ``metadata`` that are JSON."""
        return RepriseJob(self, self.client.batch(job_id))


def _wanting(command: Command, wanted: Json) -> Command:
    """A sampler's arrays have a place for every shot."""
    of_sampler = {"shots": command.shots} if wanted["memory"] and "pub" in command.label else {}
    label = {key: value for key, value in command.label.items() if key != "needs"}
    return replace(command, label=label | {"wanted": wanted | of_sampler})
