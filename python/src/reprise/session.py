"""Sessions: jobs that hold device time and run a client's commands. The job itself is session.star."""

import secrets
import threading
from collections import Counter
from collections.abc import Iterable, Iterator, Mapping, Sequence
from contextlib import suppress
from dataclasses import dataclass, field
from datetime import UTC, datetime
from typing import Any, Self

from ._transport import Transport
from ._wire import Deadline, Json, Seconds, encode_json
from .errors import DeviceError, JobEnded, RepriseError
from .job import Job
from .messages import Connection, Reply

Program = str | Mapping[str, Any]
"""OpenQASM text for a quantum device, or a dict for an analog one."""

MAX_SHOTS = 1_000_000
_MESSAGE_BYTES = 512 << 10
_MAX_BATCH_BYTES = 64 << 20
# Threads that wait on one session take turns of this length to read its replies.
_TURN_S = 0.05


@dataclass(frozen=True)
class Command:
    """A program with the values of its ``input``s. ``label`` is any JSON value, and returns with the outcome."""

    program: Program
    inputs: Mapping[str, float] = field(default_factory=dict)
    shots: int | None = None
    label: Any = None


@dataclass(frozen=True)
class Window:
    """Time on a device."""

    id: int
    device: str
    start: datetime
    end: datetime


@dataclass(frozen=True)
class Outcome:
    """What became of one command. ``shots`` has each shot in the device's order, if they were streamed."""

    value: Any
    error: str | None
    device: str | None
    noisy: bool
    label: Any
    shots: list[Any] = field(repr=False)

    @property
    def ok(self) -> bool:
        return self.error is None

    @property
    def counts(self) -> dict[str, int]:
        """A circuit's counts, in Qiskit's bit order. Raises DeviceError if it failed."""
        if self.error is not None:
            raise DeviceError("the command failed", self.error)
        counts: dict[str, int] = self.value["counts"]
        return counts


class _Answers:
    """The replies to one request."""

    def __init__(self, total: int | None = None) -> None:
        self.total = total
        self.outcomes: dict[int, Outcome] = {}
        self.hold: Json | None = None
        self._shots: dict[int, list[Any]] = {}
        self._parts: dict[int, list[Json]] = {}

    @property
    def complete(self) -> bool:
        return self.hold is not None or len(self.outcomes) == self.total

    def add(self, body: Json) -> None:
        if "index" not in body:
            self.hold = body
        elif "shots" in body:
            # A command that moves to another device starts from shot 0.
            self._parts.pop(body["index"], None)
            self._shots.setdefault(body["index"], [])[body["from"] :] = body["shots"]
        elif "part" in body:
            self._parts.setdefault(body["index"], []).append(body["part"])
        else:
            shots = self._shots.pop(body["index"], [])
            self.total = body["total"]
            self.outcomes[body["index"]] = Outcome(
                value=_whole(body.get("value"), self._parts.pop(body["index"], []), shots),
                error=body["error"],
                device=body.get("device"),
                noisy=body.get("noisy", False),
                label=body["label"],
                shots=shots,
            )


def _whole(value: Any, parts: list[Json], shots: list[Any]) -> Any:
    """Puts back into a value what came ahead of it."""
    ahead: Json = {}
    if shots and isinstance(shots[0], str):
        ahead["counts"] = Counter(shots)
    for part in parts:
        if "counts" in part:
            ahead.setdefault("counts", Counter()).update(part["counts"])
        else:
            ahead.setdefault("samples", []).extend(part["samples"])
    if "counts" in ahead:
        ahead["counts"] = dict(sorted(ahead["counts"].items()))
    return (value or {}) | ahead if ahead else value


class Batch:
    """Commands that were submitted together. ``Client.batch(id)`` finds them again."""

    def __init__(self, session: "Session", tag: int, answers: _Answers) -> None:
        self._answers = answers
        self._tag = tag
        self.session = session
        self.id = f"{session.id}-{tag:x}"

    def __repr__(self) -> str:
        return f"<Batch {self.id}>"

    @property
    def total(self) -> int | None:
        """How many commands it has. One that was found again knows that from its first outcome on."""
        return self._answers.total

    def done(self) -> bool:
        """Says whether every command has its outcome, without waiting. Raises JobEnded if some never will."""
        with suppress(TimeoutError):
            self.session._await(self._answers, 0)
        return self._answers.complete

    def result(self, timeout: Seconds | None = None) -> list[Outcome]:
        """Waits for every outcome, and returns them in order. A failed command is an outcome too."""
        self.session._await(self._answers, timeout)
        return list(self.so_far().values())

    def cancel(self) -> None:
        """Gives each unfinished command the error ``cancelled``. The session and its other batches go on."""
        if not self.done():
            self.session._connection.send({"cancel": True}, key=self.session._key, tag=self._tag)

    def so_far(self) -> dict[int, Outcome]:
        """The outcomes that there are now, by position. It works on a cancelled session too."""
        with suppress(JobEnded):
            self.done()
        return dict(sorted(self._answers.outcomes.copy().items()))


class Session:
    """Holds device time across many calls. It is safe for concurrent use.

    Leaving its ``with`` block closes it; leaving by an exception other than a timeout also abandons
    unfinished commands.
    """

    def __init__(self, transport: Transport, job: Job, reattached: bool, key: int = 0) -> None:
        self._transport = transport
        self._key = key
        self._reattached = reattached
        self._reading = threading.Lock()
        self._open: dict[int, _Answers] = {}
        self._connection = Connection(transport, job.id, 0, job.status, everyones=True)
        self._closed = False
        self.job = job
        self.id = job.id

    def __repr__(self) -> str:
        return f"<Session {self.id}>"

    def __enter__(self) -> Self:
        return self

    def __exit__(self, failure: type[BaseException] | None, *_: object) -> None:
        if failure is None:
            self.close()
            self.job.wait()
        else:
            # The cluster may be what failed, and the first error is the one to show.
            with suppress(RepriseError):
                if issubclass(failure, TimeoutError):
                    self.close()
                else:
                    self.cancel()

    def hold(self, timeout: Seconds | None = None) -> Window:
        """Returns the session's window, booking one if it has none. The window may not have opened yet."""
        answers = self._request([{"hold": True}], None)[1]
        self._await(answers, timeout)
        assert answers.hold is not None
        if "error" in answers.hold:
            raise DeviceError(f"session {self.id} could not book", answers.hold["error"])
        window = answers.hold["window"]
        start, end = (datetime.fromtimestamp(window[edge], UTC) for edge in ("start", "end"))
        return Window(window["id"], window["device"], start, end)

    def run(
        self,
        program: Program,
        inputs: Mapping[str, float] | None = None,
        *,
        shots: int = 1024,
        stream: bool = False,
        timeout: Seconds | None = None,
    ) -> Outcome:
        """Runs one program and waits. Raises DeviceError if it fails."""
        (outcome,) = self.submit([Command(program, inputs or {})], shots=shots, stream=stream).result(timeout)
        if outcome.error is not None:
            raise DeviceError("the command failed", outcome.error)
        return outcome

    def submit(self, commands: Iterable[Command | Program], *, shots: int = 1024, stream: bool = False) -> Batch:
        """Queues commands, and returns once they are saved. They run even if this process ends."""
        return self._submit(commands, shots, {"stream": stream})

    def _submit(self, commands: Iterable[Command | Program], shots: int, rules: Json) -> Batch:
        if isinstance(commands, str | Mapping):
            raise TypeError("submit takes a list of programs; use run for one")
        encoded = [_encode(each if isinstance(each, Command) else Command(each), shots) for each in commands]
        if not encoded:
            raise ValueError("there is nothing to run; give at least one program")
        return Batch(self, *self._request(list(_messages(encoded, rules)), len(encoded)))

    def batches(self) -> list[Batch]:
        """Reads from the job's log every batch that has an outcome so far, oldest first."""
        reader = self if self._reattached else Session(self._transport, self.job, reattached=True)
        replies = (record.fields for record in self.job.records("sent") if "payload" in record.fields)
        tags = dict.fromkeys(reply.get("tag", 0) for reply in replies if "index" in reply["payload"])
        return [Batch(reader, tag, reader._answers(tag)) for tag in tags]

    def close(self) -> None:
        """Ends the session once its queued commands have run, without waiting. Their outcomes stay readable."""
        if not self._closed:
            self._connection.send({"close": True}, key=self._key)
            self._closed = True
            self._hang_up_if_done()

    def cancel(self) -> None:
        """Ends the session now. Commands without an outcome never get one."""
        self._closed = True
        self._connection.close()
        self.job.cancel()

    def _request(self, messages: Sequence[Json], total: int | None) -> tuple[int, _Answers]:
        if self._closed:
            raise RepriseError(f"session {self.id} is closed; open another")
        # Tags are random, since a client that reattaches cannot know those of requests under way.
        tag = 1 + secrets.randbits(48)
        answers = self._open[tag] = _Answers(total)
        self._connection.send_all(messages, key=self._key, tag=tag)
        return tag, answers

    def _answers(self, tag: int) -> _Answers:
        return self._open.setdefault(tag, _Answers())

    def _await(self, answers: _Answers, timeout: Seconds | None) -> None:
        deadline = Deadline(timeout)
        while not answers.complete:
            try:
                with self._reading:
                    if not answers.complete:
                        self._file(self._connection.receive(deadline.remaining(_TURN_S)))
            except TimeoutError:
                if deadline.passed:
                    raise TimeoutError(self._describe_wait(answers) if timeout else "") from None
            except JobEnded:
                self._connection.close()
                raise
        self._hang_up_if_done()

    def _describe_wait(self, answers: _Answers) -> str:
        cause = self.job.status().waiting_for
        progress = f" after {len(answers.outcomes)} of {answers.total} commands" if answers.total else ""
        return f"session {self.id} is still busy{progress}" + (f"; it waits for {cause}" if cause else "")

    def _file(self, reply: Reply) -> None:
        # A client that reattached may yet be asked for any batch, so it keeps them all.
        answers = self._answers(reply.tag) if self._reattached else self._open.get(reply.tag)
        if answers is not None:
            answers.add(reply.value)
            if answers.complete and not self._reattached:
                del self._open[reply.tag]

    def _hang_up_if_done(self) -> None:
        if self._closed and all(answers.complete for answers in self._open.copy().values()):
            self._connection.close()


def _encode(command: Command, default_shots: int) -> Json:
    """Checks here whatever would be a run-time error in the session's program, and so end it."""
    shots = default_shots if command.shots is None else command.shots
    if shots != int(shots) or not 1 <= shots <= MAX_SHOTS:
        raise ValueError(f"shots is {shots}; give a whole number from 1 to {MAX_SHOTS:,}")
    if not isinstance(command.program, str | Mapping):
        kind = type(command.program).__name__
        raise TypeError(f"a program is OpenQASM text or a dict, not a {kind}; reprise.qiskit runs Qiskit's circuits")
    return {
        "program": command.program if isinstance(command.program, str) else dict(command.program),
        "inputs": {name: float(value) for name, value in command.inputs.items()},
        "shots": int(shots),
        "label": command.label,
    }


def _messages(commands: list[Json], rules: Json) -> Iterator[Json]:
    sizes = [len(encode_json(command)) for command in commands]
    if sum(sizes) > _MAX_BATCH_BYTES:
        raise ValueError(f"a batch of {sum(sizes)} bytes is over the limit of {_MAX_BATCH_BYTES}; split it")
    first = size = 0
    for end, next_size in enumerate([*sizes, _MESSAGE_BYTES + 1]):
        if end > first and size + next_size > _MESSAGE_BYTES:
            yield {"commands": commands[first:end], "first": first, "total": len(commands), **rules}
            first, size = end, 0
        size += next_size


class Together(tuple[Session, ...]):
    """A session for each of several devices that were booked for the same time.

    They are one job. Use ``with`` on all of them together; cancelling one cancels all.
    """

    def __enter__(self) -> Self:
        return self

    def __exit__(self, failure: type[BaseException] | None, *_: object) -> None:
        for session in self[1:]:
            if failure is None:
                session.close()
            elif issubclass(failure, TimeoutError):
                session.__exit__(failure)
            else:
                session._closed = True
                session._connection.close()
        self[0].__exit__(failure)
