"""Puts a provider's own devices on a cluster.

Subclass :class:`Device` and call :func:`serve`. That starts ``reprise agent``, which follows the schedule, hands over
each command at most once and only inside its window, refuses those that cannot fit, and journals results and outages.
"""

import json
import logging
import os
import shutil
import subprocess
import threading
import time
from abc import ABC, abstractmethod
from collections.abc import Callable, Iterable, Sequence
from contextlib import suppress
from dataclasses import dataclass
from functools import cached_property
from typing import IO, Any, Literal

from ._wire import Json, encode_json
from .errors import RepriseError
from .target import DeviceTarget, NativeInstruction

__all__ = ["Abandoned", "Command", "Device", "DeviceTarget", "NativeInstruction", "Sampled", "Status", "serve"]

# How long commands get to stop once the agent has.
_GRACE_S = 5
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

    def __init__(self, call: Json, send: Callable[[Json], None]) -> None:
        self._call, self._send = call, send
        self.id: str = call["command"]
        """JOB.PART.COMMAND, as ``Job.commands`` numbers them. None is ever handed over twice, even across restarts."""
        self.shots: int = call["shots"]
        self.inputs: dict[str, float] = call["inputs"] or {}
        self.stream: bool = call["stream"]
        self.deadline: float = call["deadline"]
        """When the window ends unless it is cut short, as ``time.time()`` counts."""
        self.fence: int = call["fence"]
        """New each time that an agent starts. Equipment that several can reach should refuse a replaced one."""
        self.abandoned = threading.Event()
        """Set when the window is over. Stop then, since the device's next command waits for this one."""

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
            raise _TooLong(shot_seconds)

    def shot(self, **values: object) -> None:
        """Reports the next shot, as ``bits`` or ``phases``. It reaches the program if the command is streamed."""
        self._send({"id": self._call["id"], "shot": values})


class Device(ABC):
    """One piece of equipment, known to the cluster as PROVIDER/name. ``size`` counts its qubits or oscillators.

    ``streams`` says that ``run`` reports shots as it takes them. A streamed command then runs if one shot fits.
    """

    def __init__(
        self, name: str, size: int, domain: Literal["quantum", "analog"] = "quantum", *, streams: bool = False
    ) -> None:
        self.name, self.size, self.domain, self.streams = name, size, domain, streams

    @abstractmethod
    def run(self, command: Command) -> object:
        """Carries out one command, and returns :class:`Sampled` or any JSON value. An exception fails only it."""

    def check(self) -> Status:
        """Is called about once a second, even during ``run``, and after ``run`` fails.

        An exception, or no answer in 30 seconds, takes the device down until a later call succeeds.
        """
        return Status()


def serve(devices: Iterable[Device], node: str, cluster: str | os.PathLike[str] = "reprise.toml") -> None:
    """Serves as the agent ``node``, until it is stopped or removed. Raises RepriseError if it fails.

    It needs the ``reprise`` command on the PATH, whose log goes to standard error. If either process dies, both stop.
    """
    if not (binary := shutil.which("reprise")):
        raise RepriseError("serving devices needs the reprise command on the PATH")
    command = [binary, "agent", node, f"--cluster={os.fspath(cluster)}"]
    agent = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE)
    assert agent.stdin is not None and agent.stdout is not None
    try:
        _Server(list(devices), agent.stdin).answer(agent.stdout)
    finally:
        agent.terminate()
        agent.stdout.close()
        with suppress(BrokenPipeError):
            agent.stdin.close()
        code = agent.wait()
    if code != 0:
        raise RepriseError(f"{node} stopped with status {code}; its log, on standard error, says why")


class _Server:
    """Answers each of the agent's calls on a thread of its own."""

    def __init__(self, devices: list[Device], out: IO[bytes]) -> None:
        self._devices = {device.name: device for device in devices}
        self._out, self._writing = out, threading.Lock()
        self._running: dict[int, Command] = {}
        self._said: dict[str, DeviceTarget | None] = {}
        self._send({"devices": [{key: getattr(each, key) for key in _DECLARED} for each in devices]})

    def answer(self, calls: IO[bytes]) -> None:
        try:
            for line in calls:
                if line.endswith(b"\n"):  # or else the agent died in the middle of it
                    self._take(json.loads(line))
        finally:
            for command in self._running.copy().values():
                command.abandoned.set()
            deadline = time.monotonic() + _GRACE_S
            while self._running and time.monotonic() < deadline:
                time.sleep(0.01)

    def _take(self, call: Json) -> None:
        if call["call"] == "cancel":
            if command := self._running.get(call["id"]):
                command.abandoned.set()
            return
        if call["call"] == "run":
            self._running[call["id"]] = Command(call, self._send)
        threading.Thread(target=self._finish, args=(call,), daemon=True).start()

    def _finish(self, call: Json) -> None:
        device, done = self._devices[call["device"]], {"id": call["id"], "done": True}
        try:
            command = self._running.get(call["id"])
            self._send(done | (self._run(device, command) if command else self._check(device)))
        except _TooLong as refusal:
            self._send(done | {"shot_seconds": refusal.args[0]})
        except BaseException as error:  # A panic in Rust is no Exception, and an open call keeps its device.
            _log.debug("%s of %s failed", call["call"], device.name, exc_info=True)
            self._said.pop(device.name, None)
            text = str(getattr(error, "message", None) or error) or type(error).__name__
            self._send(done | {"error": text[:2000].encode(errors="replace").decode()})
        finally:
            self._running.pop(call["id"], None)

    def _run(self, device: Device, command: Command) -> Json:
        command.check()  # This process may have been paused since the agent wrote.
        outcome = device.run(command)
        if isinstance(outcome, Sampled):
            if not all(isinstance(shot, str) for shot in outcome.shots):
                raise TypeError("the device gave a shot that is not a string of bits")
            return {"sampled": list(outcome.shots)}
        return {"outcome": outcome}

    def _check(self, device: Device) -> Json:
        status = device.check()
        answer: Json = {} if status.settings is None else {"settings": status.settings}
        if status.target is not None and status.target is not self._said.get(device.name):
            answer["target"] = status.target._encode()
        self._said[device.name] = status.target
        return answer

    def _send(self, line: Json) -> None:
        text = encode_json(line).encode() + b"\n"
        # If the agent has gone, the reader hears of it.
        with self._writing, suppress(BrokenPipeError, ValueError):
            self._out.write(text)
            self._out.flush()


_DECLARED = ("name", "domain", "size", "streams")
