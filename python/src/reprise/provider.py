"""Puts a provider's own devices on a cluster.

Subclass :class:`Device` and call :func:`serve`. That starts ``reprise agent``, which follows the schedule, hands over
each command at most once and only inside its window, refuses those that cannot fit, and journals results and outages.
"""

import faulthandler
import json
import logging
import os
import shutil
import signal
import subprocess
import sys
import threading
import time
from abc import ABC, abstractmethod
from collections import Counter
from collections.abc import Callable, Iterable, Iterator, Sequence
from contextlib import ExitStack, contextmanager, suppress
from dataclasses import dataclass
from functools import cached_property, partial
from typing import IO, Any, Literal

from ._apart import Apart, Write
from ._wire import Json, encode_json
from .errors import RepriseError
from .target import DeviceTarget, NativeInstruction, Qubit

__all__ = ["Abandoned", "Command", "Device", "DeviceTarget", "NativeInstruction", "Qubit", "Sampled", "Status", "serve"]

# How long commands get to stop once the agent has.
_GRACE_S = 5
_SIMULATOR_STOPS_S = 1
# A process in which no thread can run for this long has lost all its devices, and is better started again.
_FROZEN_S = 120
# As runner.ResultRoom, in the agent.
_RESULT_ROOM = (15 << 20) - (1 << 17)
_WRITE_BYTES = 1 << 16
_log = logging.getLogger("reprise.provider")


class Abandoned(RepriseError):
    """The command's window is over, so nobody will get its result."""


class _TooLong(Exception):
    """Its one argument is the seconds that a shot takes."""


@dataclass(frozen=True)
class Sampled:
    """A circuit's outcome, as every shot in order. The kit counts them, and streams them if that was asked for.

    In a shot, the last register comes first, a space separates registers, and bit 0 of each is rightmost.
    """

    shots: Sequence[str]


@dataclass(frozen=True)
class Status:
    """What a working device says of itself.

    Researchers compile for ``target``, and its durations let the kit refuse a command that is too long.
    ``settings`` are journaled as JSON beside the results that follow: put the calibration there.
    """

    target: DeviceTarget | None = None
    settings: object = None


class Command:
    """What a researcher's program asks of a device."""

    def __init__(self, call: Json, abandoned: threading.Event, write: Write) -> None:
        self._call, self._write = call, write
        self._finished, self._reported = False, 0
        self.id: str = call["command"]
        """JOB.PART.COMMAND, as ``Job.commands`` numbers them, and in a sweep .ROW. None is ever run twice."""
        self.shots: int = call["shots"]
        self.inputs: dict[str, float] = call["inputs"] or {}
        self.stream: bool = call["stream"]
        self.deadline: float = call["deadline"]
        """When the window ends unless it is cut short, as ``time.time()`` counts."""
        self.fence: int = call["fence"]
        """New each time that an agent starts. Equipment that several can reach should refuse a replaced one."""
        self.abandoned = abandoned
        """Set when the window is over or news has failed. Stop then, since another command may need the device."""

    @property
    def seed(self) -> int:
        """63 random bits, new for each command. A simulator that draws its shots from them never repeats any."""
        return int(self._call["seed"])

    @cached_property
    def program(self) -> Any:
        """OpenQASM text for a quantum device, and a dict for an analog one."""
        return json.loads(self._call["program"])

    @cached_property
    def circuit(self) -> Json:
        """The program with its inputs bound, as a list of standard gates and control flow. Raises ValueError."""
        if "circuit" not in self._call:
            raise ValueError(self._call.get("circuit_error", "only a quantum device's program is a circuit"))
        circuit: Json = json.loads(self._call["circuit"])
        return circuit

    def check(self, shot_seconds: float = 0) -> None:
        """Raises if the window is over, or is too short for shots of that length. Let the error pass.

        Call it just before the equipment starts, if preparing took time.
        """
        if self.abandoned.is_set() or time.time() >= self.deadline:
            raise Abandoned(f"the window of command {self.id} is over")
        if shot_seconds > self._call["longest_shot"]:
            raise _TooLong(float(min(shot_seconds, sys.float_info.max)))

    def shot(self, **values: object) -> None:
        """Reports the next shot, as ``bits`` or ``phases``. It reaches the program if the command is streamed.

        One that comes after ``run`` has returned is dropped.
        """
        if not self._finished:
            self._write(_line({"id": self._call["id"], "shot": values}))
            self._reported += 1


class Device(ABC):
    """One piece of equipment, known to the cluster as PROVIDER/name. ``size`` counts its qubits or oscillators.

    ``streams`` says that ``run`` reports shots as it takes them. A streamed command then runs if one shot fits.

    ``isolated`` is for simulators. ``run`` is then called in a forked process, which is killed if it goes on
    computing after its window. ``check`` stays in this one, and sees nothing that ``run`` changes.
    """

    isolated = False
    together = 0
    """How many circuits ``run_together`` takes as one job. Set it if each job has a cost, such as a vendor's queue."""
    _ends_with_its_process = False
    _agent = ""
    """The cluster and the agent that serve it."""

    def __init__(
        self,
        name: str,
        size: int,
        domain: Literal["quantum", "analog"] = "quantum",
        *,
        # Lets a command longer than its window keep its shots. Off, as a run that reports only at its end would lose
        # them all: set it if yours reports as it goes. Gain not measured (journal/long-commands.md).
        streams: bool = False,
        # Keeps a run that never ends from holding up the provider. Off, as a fork would share or lose connections and
        # threads: set it for a local simulator. Gain not measured (journal/isolated-simulators.md).
        isolated: bool = False,
    ) -> None:
        self.name, self.size, self.domain, self.streams, self.isolated = name, size, domain, streams, isolated

    @abstractmethod
    def run(self, command: Command) -> object:
        """Carries out one command, and returns :class:`Sampled` or any JSON value. An exception fails only it."""

    def run_together(self, commands: Sequence[Command]) -> Sequence[Sampled | Exception]:
        """Stands in for ``run`` if several circuits are next, with the same ``shots`` and ``stream``.

        It runs the first so many, and returns the shots or the error of each of those. That says that the rest have
        not run, so they come again. If it returns none, the first half come again, down to one for ``run``.
        An exception fails them all, since any may have run.
        """
        raise NotImplementedError("a device that sets together needs run_together")

    def check(self) -> Status:
        """Is called about once a second, even during ``run``, and after ``run`` fails.

        An exception, or no answer in 30 seconds, takes the device down until a later call succeeds.
        """
        return Status()

    def _forked(self) -> None:  # noqa: B027
        """Is called in an isolated device's process, before any command."""

    def _state(self) -> dict[str, bytes] | None:
        """What an isolated device's process is told before each command, since the provider may have changed it.

        None says that it cannot be told. The command then runs in the provider's process.
        """
        return {}

    def _adopt(self, state: dict[str, bytes]) -> None:  # noqa: B027
        """Is given that, in the isolated process."""


def serve(
    devices: Iterable[Device],
    node: str,
    cluster: str | os.PathLike[str] = "reprise.toml",
    *,
    standby: bool = False,
    stops_within: float | None = None,
) -> None:
    """Serves as the agent ``node``, until it is stopped or removed. Raises RepriseError if it fails.

    It needs the ``reprise`` command on the PATH, whose log goes to standard error. If either process dies, both stop.
    On Ctrl-C or SIGTERM, running commands have three seconds to finish, unless you handle that signal yourself.

    With ``standby``, it calls no device until the process that has them dies or hands over. ``stops_within`` is for how
    many seconds the equipment may go on after a command is cancelled or this process dies. A successor waits for that.
    Without it, a successor waits for the end of each window that was open, unless all devices are Qiskit's simulators.
    """
    if stops_within is not None and not 0 < stops_within < 1e9:
        raise ValueError(f"stops_within must be a positive number of seconds, not {stops_within}")
    if not (binary := shutil.which("reprise")):
        raise RepriseError("serving devices needs the reprise command on the PATH")
    devices = list(devices)
    for device in devices:
        device._agent = f"{os.path.realpath(cluster)} {node}"
    if stops_within is None and all(device._ends_with_its_process for device in devices):
        stops_within = _SIMULATOR_STOPS_S
    with _serving(devices) as answer:
        command = [binary, "agent", node, f"--cluster={os.fspath(cluster)}"]
        command += ["--standby"] if standby else []
        command += [f"--stops-within={stops_within:.9f}s"] if stops_within else []
        agent = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE)
        assert agent.stdin is not None and agent.stdout is not None
        try:
            with _stopping_first(agent):
                answer(agent.stdout, agent.stdin)
        finally:
            agent.terminate()
            agent.stdout.close()
            with suppress(BrokenPipeError):
                agent.stdin.close()
            code = agent.wait()
    if code != 0:
        raise RepriseError(f"{node} stopped with status {code}; its log, on standard error, says why")


@contextmanager
def _serving(devices: list[Device]) -> Iterator[Callable[[IO[bytes], IO[bytes]], None]]:
    """Yields what reads an agent's calls, and writes their answers, until the agent closes its end."""
    with ExitStack() as stack:
        apart = {}
        for device in devices:
            if device.isolated and hasattr(os, "fork"):
                apart[device.name] = Apart(device._forked, partial(_carry_out, device))
                stack.callback(apart[device.name].close)
        stack.enter_context(_exit_if_frozen())
        yield lambda calls, answers: _Server(devices, apart, answers).answer(calls)


@contextmanager
def _stopping_first(agent: "subprocess.Popen[bytes]") -> Iterator[None]:
    """Passes a first signal on to the agent, whose calls must be answered until it has left."""
    usual = {signal.SIGINT: signal.default_int_handler, signal.SIGTERM: signal.SIG_DFL}
    may_handle = threading.current_thread() is threading.main_thread()
    taken = {number: signal.getsignal(number) for number in usual if may_handle}
    taken = {number: handler for number, handler in taken.items() if handler in usual.values()}
    interrupted = False

    def restore() -> None:
        for number, handler in taken.items():
            signal.signal(number, handler)

    def stop(number: int, _: object) -> None:
        nonlocal interrupted
        interrupted = taken[signal.Signals(number)] is signal.default_int_handler
        restore()
        agent.terminate()

    for number in taken:
        signal.signal(number, stop)
    try:
        yield
    finally:
        restore()
    if interrupted:
        raise KeyboardInterrupt


@contextmanager
def _exit_if_frozen() -> Iterator[None]:
    """Ends the process, with every thread's traceback, if a call into a library never lets go of the interpreter."""
    over = threading.Event()

    def postpone() -> None:
        while True:
            faulthandler.dump_traceback_later(_FROZEN_S, file=2, exit=True)
            if over.wait(1):
                return faulthandler.cancel_dump_traceback_later()

    threading.Thread(target=postpone, daemon=True).start()
    try:
        yield
    finally:
        over.set()


class _Server:
    """Answers each of the agent's calls on a thread of its own."""

    def __init__(self, devices: list[Device], apart: dict[str, Apart], out: IO[bytes]) -> None:
        self._devices, self._apart = {device.name: device for device in devices}, apart
        self._out, self._writing = out, threading.Lock()
        self._running: dict[int, threading.Event] = {}
        self._said: dict[str, DeviceTarget | None] = {}
        declared = [{key: getattr(each, key) for key in _DECLARED} for each in devices]
        self._write(_line({"devices": declared, "pings": True}))

    def answer(self, calls: IO[bytes]) -> None:
        try:
            for line in calls:
                if line.endswith(b"\n"):  # or else the agent died in the middle of it
                    self._take(json.loads(line))
        finally:
            for abandoned in self._running.copy().values():
                abandoned.set()
            deadline = time.monotonic() + _GRACE_S
            while self._running and time.monotonic() < deadline:
                time.sleep(0.01)

    def _take(self, call: Json) -> None:
        if call["call"] == "cancel":
            if abandoned := self._running.get(call["id"]):
                abandoned.set()
            return
        if call["call"] == "ping":  # This thread must not wait for a full pipe.
            threading.Thread(target=self._answer_ping, args=(call,), daemon=True).start()
            return
        if (apart := self._apart.get(call["device"])) and apart.broken:
            raise RepriseError(f"the process of device {call['device']} was killed; start the provider again")
        if call["call"] == "run":
            self._running[call["id"]] = threading.Event()
        threading.Thread(target=self._finish, args=(call,), daemon=True).start()

    def _answer_ping(self, call: Json) -> None:
        if apart := self._apart.get(call["device"]):
            apart.ping()
        self._write(_done(call, {}))

    def _finish(self, call: Json) -> None:
        device, abandoned = self._devices[call["device"]], self._running.get(call["id"])
        if abandoned is None:
            last = _last_line(call, lambda: self._check(device, call))
        elif apart := self._apart.get(device.name):
            last = _last_line(call, lambda: self._run_apart(device, apart, call, abandoned))
        else:
            last = _carry_out(device, call, abandoned, self._write)
        self._write(last)
        self._running.pop(call["id"], None)

    def _run_apart(self, device: Device, apart: Apart, call: Json, abandoned: threading.Event) -> bytes:
        if (state := device._state()) is None:
            return _carry_out(device, call, abandoned, self._write)
        return apart.run(call | {"state": state}, abandoned, self._write)

    def _check(self, device: Device, call: Json) -> bytes:
        status = device.check()
        answer: Json = {} if status.settings is None else {"settings": status.settings}
        if status.target is not None and status.target is not self._said.get(device.name):
            answer["target"] = status.target._encode()
        line = _done(call, answer)
        self._said[device.name] = status.target
        return line

    def _write(self, lines: bytes) -> None:
        # If the agent has gone, the reader hears of it.
        with self._writing, suppress(BrokenPipeError, ValueError):
            self._out.write(lines)
            self._out.flush()


def _line(content: Json) -> bytes:
    return encode_json(content).encode() + b"\n"


def _done(call: Json, answer: Json) -> bytes:
    return _line({"id": call["id"], "done": True} | answer)


def _last_line(call: Json, work: Callable[[], bytes]) -> bytes:
    """Ends a call whatever happens, since an open one keeps its device."""
    try:
        return work()
    except _TooLong as refusal:
        return _done(call, {"shot_seconds": refusal.args[0]})
    except BaseException as error:  # A panic in Rust is no Exception.
        _log.debug("%s of %s failed", call["call"], call["device"], exc_info=True)
        return _done(call, _failure(error))


def _failure(error: BaseException) -> Json:
    text = ""
    with suppress(Exception):
        text = str(getattr(error, "message", None) or error)
    return {"error": text[:2000].encode(errors="replace").decode() or type(error).__name__}


def _carry_out(device: Device, call: Json, abandoned: threading.Event, write: Write) -> bytes:
    returned = _line({"id": call["id"], "returned": True})  # Results count from then, however long they take to write.

    def run() -> bytes:
        if "state" in call:
            device._adopt(call["state"])
        command = Command(call, abandoned, write)
        command.check()  # This process may have been paused since the agent wrote.
        if others := [Command(each, abandoned, write) for each in call.get("others", ())]:
            results = list(device.run_together([command, *others]))
            if any(isinstance(each, Sampled) for each in results):
                write(returned)
            said = [{"sampled": list(each.shots)} if isinstance(each, Sampled) else _failure(each) for each in results]
            return _done(call, {"results": said})
        try:
            outcome = device.run(command)
        finally:
            command._finished = True
        write(returned)
        return _done(call, {"outcome": _counted(command, outcome.shots) if isinstance(outcome, Sampled) else outcome})

    return _last_line(call, run)


def _counted(command: Command, shots: Sequence[str]) -> Json:
    """Streams unreported shots if asked to, and returns the outcome. Together they may be far too large to copy."""
    if len(shots) != command.shots:
        raise ValueError(f"the device took {len(shots)} of {command.shots} shots")
    if not all(isinstance(shot, str) for shot in shots):
        raise TypeError("the device gave a shot that is not a string of bits")
    counts = Counter(shots)
    fits = sum(len(bits) + len(f'"":{count},') for bits, count in counts.items()) <= _RESULT_ROOM
    if not command.stream and not fits:
        fit = _RESULT_ROOM // (max(map(len, counts)) + len('"":1,'))
        raise _misfit("the result would be over the limit of 15 MiB unless streamed", fit)
    if command.stream:
        head, step = f'{{"id":{command._call["id"]},"shot":{{"bits":', 1 + _WRITE_BYTES // (32 + len(shots[0]))
        for start in range(command._reported, len(shots), step):
            command._write("".join(f"{head}{json.dumps(bits)}}}}}\n" for bits in shots[start : start + step]).encode())
    return {"counts": dict(sorted(counts.items())) if fits else None}


def _misfit(cause: str, fit: int) -> RepriseError:
    """Words a refusal so that sessions split the command."""
    return RepriseError(f"{cause}; shots that fit: {fit}" if fit else f"{cause}; not one shot fits")


_DECLARED = ("name", "domain", "size", "streams", "together")
