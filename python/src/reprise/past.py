"""What replays tell about a past run. debug.proto, rerun.proto and script.proto say what each field means."""

from collections import Counter
from dataclasses import dataclass, field
from datetime import datetime
from typing import Any

from .packed import PackedShots


@dataclass(frozen=True)
class RecordedCommand:
    """One command, with all that came back. ``request`` has ``program``, ``shots``, ``inputs`` and ``stream``."""

    job: int
    part: int
    id: int
    process: int
    reservation: int
    device: str
    request: Any
    value: Any
    error: str | None
    noisy: bool
    streamed: list[Any]
    settings: Any
    sent_at: datetime | None
    ended_at: datetime | None
    borrowed_job: int | None
    borrowed_command: int | None

    @property
    def counts(self) -> list[dict[str, int]]:
        """Has those of each row of a sweep, or else of the whole command. It is empty if no bits came back."""
        value = self.value if isinstance(self.value, dict) else {}
        results = [each for each in (*self.streamed, *value.get("rows", ()), value) if isinstance(each, dict)]
        rows = [
            PackedShots(each["packed"], each["registers"]).counts() if "packed" in each else each.get("counts")
            for each in results
        ]
        shots = Counter(each["bits"] for each in results if "bits" in each)
        return [each for each in rows if each] or [dict(sorted(shots.items()))] * bool(shots)


@dataclass(frozen=True)
class Basis:
    """What was computed again for an answer about a Python script's job, and what was only read from its record."""

    computed: str
    read: str


@dataclass(frozen=True)
class Emitted:
    process: int
    name: str
    value: Any


@dataclass(frozen=True)
class Rerun:
    """What a changed program did with the results of job ``rerun_of``. It is not that job, nor any other.

    ``state`` is ``succeeded``, ``failed``, ``terminated``, or ``stopped`` where the record has no answer.
    For a Python script, ``differs`` is the first way in which its output, result or ending is not the job's.
    """

    rerun_of: int
    state: str
    result: Any
    error: str | None
    commands_matched: int
    commands_recorded: int
    asked: RecordedCommand | None
    recorded: RecordedCommand | None
    telemetry: list[Emitted] = field(repr=False)
    telemetry_omitted: int = field(repr=False)
    basis: Basis | None = field(default=None, repr=False)
    differs: str | None = None
    output: str = field(default="", repr=False)


@dataclass(frozen=True)
class Place:
    job: int
    part: int
    epoch: int
    index: int

    def __str__(self) -> str:
        return f"{self.job}.{self.part}@{self.epoch}:{self.index}"


@dataclass(frozen=True)
class Event:
    epoch: int
    time: datetime | None
    kind: str
    text: str
    place: Place | None
    value: str | None
    related: Place | None
    fault: int | None


@dataclass(frozen=True)
class Explanation:
    """A record, and then the cause of each step in turn."""

    steps: list[Event]
    omitted: int
    omitted_at: int
    root: str
    basis: Basis | None = None

    def __str__(self) -> str:
        lines = [f"{'because' if n else 'what':8}{step.text}" for n, step in enumerate(self.steps)]
        if self.omitted:
            lines.insert(self.omitted_at, f"... {self.omitted} more steps")
        return "\n".join(lines)


@dataclass(frozen=True)
class Variable:
    name: str
    value: str


@dataclass(frozen=True)
class Frame:
    function: str
    file: str
    line: int
    column: int
    source: str
    variables: list[Variable]


@dataclass(frozen=True)
class WaitingMessage:
    kind: str
    sender: int
    tag: int
    value: str


@dataclass(frozen=True)
class ProcessState:
    process: int
    name: str
    domain: str
    supervisor: int
    state: str
    until: datetime | None
    stack: list[Frame]
    stack_depth: int
    mailbox: list[WaitingMessage]
    mailbox_size: int

    def __post_init__(self) -> None:
        object.__setattr__(self, "domain", self.domain or "compute")  # JSON leaves out an enum's first value.


@dataclass(frozen=True)
class HeldReservation:
    id: int
    process: int
    device: str
    start: datetime | None
    end: datetime | None
    open_commands: int


@dataclass(frozen=True)
class PartState:
    part: int
    finishing: bool
    fuel_used: int
    globals: list[Variable]
    live_processes: int
    processes: list[ProcessState]
    reservations: list[HeldReservation]
    held_reservations: int


@dataclass(frozen=True)
class Inspection:
    job: int
    epoch: int
    time: datetime | None
    stopped_at: Event | None
    parts: list[PartState]
    next_process: int | None


@dataclass(frozen=True)
class Setting:
    name: str
    value: str
    other_value: str


@dataclass(frozen=True)
class Difference:
    thread: str
    matched: int
    event: Event | None
    other_event: Event | None
    detail: str


@dataclass(frozen=True)
class Comparison:
    settings: list[Setting]
    differences: list[Difference]
    differing: int
    matched: int
    complete: bool
    basis: Basis | None = None


@dataclass(frozen=True)
class ScriptFile:
    name: str
    size: int
    sha256: str
    input: bool
    text: str | None = field(repr=False)


@dataclass(frozen=True)
class Incarnation:
    number: int
    started_at: datetime
    interrupted_at: datetime | None
    interruption: str | None
    python: str
    platform: str
    packages: list[str] = field(repr=False)


@dataclass(frozen=True)
class Script:
    """What ran in a Python script's job. ``main`` names the script among the ``files``."""

    main: str
    args: list[str]
    files: list[ScriptFile]
    incarnations: list[Incarnation]
    traceback: str | None


@dataclass(frozen=True)
class ChangedJob:
    job: int
    name: str
    epoch: int
    excuse: str | None
    state: str
    state_without: str


@dataclass(frozen=True)
class ContainmentTest:
    test: int
    compared: int
    breaches: int
    changed: list[ChangedJob]


@dataclass(frozen=True)
class Counterfactual:
    fault: int
    through_epoch: int
    contained: bool
    tests: list[ContainmentTest]
