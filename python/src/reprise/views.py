"""What the cluster says about jobs, devices and quotas. Every time is an aware datetime in UTC."""

import base64
import json
from dataclasses import dataclass, field
from datetime import datetime, timedelta
from enum import StrEnum
from typing import Any, Self

from . import _display
from ._script.edition import adding
from ._shapes import fill
from ._wire import Json, decode_payload, enum_name, parse_duration, parse_time
from .queueing import Needs, QueuePlace

_SHOWN_KEYS = 20


class State(StrEnum):
    """A job's state. It equals its name in lower case."""

    WAITING = "waiting"
    SCHEDULED = "scheduled"
    STARTING = "starting"
    RUNNING = "running"
    INTERRUPTED = "interrupted"
    SUSPENDED = "suspended"
    FINISHING = "finishing"
    CANCELLING = "cancelling"
    TERMINATING = "terminating"
    SUCCEEDED = "succeeded"
    FAILED = "failed"
    CANCELLED = "cancelled"
    TERMINATED = "terminated"
    REFUSED = "refused"

    @property
    def final(self) -> bool:
        """A final state never changes."""
        return self in (State.SUCCEEDED, State.FAILED, State.CANCELLED, State.TERMINATED, State.REFUSED)


@dataclass(frozen=True)
class Author:
    """Who sent a request. ``acting_for`` is the researcher in whose name an operator did so."""

    user: str
    operator: bool
    token_id: str
    acting_for: str | None

    @classmethod
    def _parse(cls, author: Json | None) -> Self | None:
        if author is None:
            return None
        return cls(author["user"], author.get("operator", False), author["tokenId"], author.get("actingFor"))


@dataclass(frozen=True)
class Miss:
    """Consecutive times at which a schedule started nothing."""

    first: datetime
    last: datetime
    count: int
    why: str


@dataclass(frozen=True)
class Members:
    """How far an array or a schedule has come. A schedule lists its last 64 ``misses``."""

    running: int
    succeeded: int
    failed: int
    next: datetime | None
    missed: int
    misses: list[Miss] = field(hash=False)


@dataclass(frozen=True)
@adding("faults_omitted", "warnings", "unconfirmed", since=1)
@adding("setback", since=2)
class Status:
    """A job at one moment. ``waiting_for`` says what holds it up, such as the queue, a runner or a service."""

    id: int
    name: str
    owner: str
    state: State
    result: Any
    reason: str | None
    error: str | None
    waiting_for: str | None
    faults: tuple[int, ...]
    submitted_at: datetime | None
    ended_at: datetime | None
    start_epoch: int
    end_epoch: int
    program_hash: str
    mismatch: int | None = None
    """A fault in which a worker sent something to or for this job that no log shows. Its result may then be wrong."""
    parts: int = 1
    links: tuple[str, ...] = ()
    submitted_by: Author | None = None
    """None for a job from before semantics 4."""
    cancelled_by: Author | None = None
    unused_outcomes: int = 0
    """How many of the outcomes that were lent to a continuation it had not taken when it ended."""
    queue: QueuePlace | None = None
    """Its place and likely start, while it waits in the queue."""
    script: str | None = None
    """The file name of its Python script, if it has one. ``Client.jobs`` leaves it out for one with many files."""
    tags: dict[str, str] = field(default_factory=dict, hash=False)
    project: str | None = None
    devices: tuple[str, ...] = ()
    """Those from which it has had results. With ``devices_omitted``, some devices or settings were not listed."""
    devices_omitted: bool = False
    faults_omitted: bool = False
    """It may have inherited earlier faults than those in ``faults``."""
    shared_with: tuple[str, ...] = ()
    readable_by: tuple[str, ...] = ()
    revision: int = 0
    """How often its tags or its sharing have been changed."""
    hold: bool = False
    expired: bool = False
    """It ended before the cluster's horizon, and was not on hold, so its log, replay and files are gone."""
    after: tuple[int, ...] = ()
    parent: int | None = None
    """The array or schedule that started it, in which it has the place ``index``."""
    index: int | None = None
    items: int = 0
    """How many it has, if it is an array."""
    retry_of: int | None = None
    members: Members | None = None
    setback: str | None = None
    """What a recovery or restore left it: ``unbooked``, ``booked``, ``suspended``, ``restricted`` or ``cleared``."""
    warnings: tuple[str, ...] = field(default=(), compare=False)
    """Name files that its script read and the record lacks, or that its runner did not keep. Lists leave them out."""
    unconfirmed: bool = field(default=False, compare=False)
    """Its script's log was slow to read, so ``running``, ``warnings`` and ``unused_outcomes`` may be out of date."""

    def _repr_html_(self) -> str:
        fields: dict[str, object] = {
            "state": f"{self.state}, not confirmed" if self.unconfirmed else self.state,
            "warnings": "; ".join(self.warnings) or None,
            "untrusted": self.mismatch and f"since fault {self.mismatch}, its result may be wrong",
            "history": "expired" if self.expired else "on hold" if self.hold else None,
            "waits for": self.waiting_for,
            "owner": self.owner,
            "submitted": self.submitted_at,
            "ended": self.ended_at,
            "devices": ", ".join(self.devices) or None,
            "faults": ", ".join(map(str, self.faults)) or None,
            "error": self.error or self.reason,
        }
        fields |= {f"tags.{name}": text for name, text in self.tags.items()}
        spreads = isinstance(self.result, dict) and 0 < len(self.result) <= _SHOWN_KEYS
        fields |= {f"result.{key}": each for key, each in self.result.items()} if spreads else {"result": self.result}
        return _display.details(f"Job {self.id}: {self.name}", fields)

    @classmethod
    def _parse(cls, job: Json) -> Self:
        shown = job.get("shownState")
        if shown and job.get("setback") == "SETBACK_SUSPENDED":
            shown = State.SUSPENDED
        return cls(
            id=int(job["id"]),
            name=job.get("spec", {}).get("name", ""),
            owner=job["owner"],
            state=State(shown or job["state"].removeprefix("JOB_STATE_").lower()),
            result=decode_payload(job.get("result")),
            reason=enum_name(job.get("reason"), "REASON_"),
            error=job.get("error"),
            waiting_for=job.get("waitingFor"),
            faults=tuple(map(int, job.get("faults", ()))),
            submitted_at=parse_time(job.get("submittedAt")),
            ended_at=parse_time(job.get("endedAt")),
            start_epoch=int(job.get("startEpoch", 0)),
            end_epoch=int(job.get("endEpoch", 0)),
            program_hash=base64.b64decode(job.get("programHash", "")).hex(),
            mismatch=int(job["mismatch"].get("fault", 0)) if "mismatch" in job else None,
            parts=job.get("spec", {}).get("parts", 1),
            unused_outcomes=job.get("unusedOutcomes", 0),
            warnings=tuple(job.get("warnings", ())),
            unconfirmed=job.get("unconfirmed", False),
            queue=fill(QueuePlace, job["queue"]) if "queue" in job else None,
            links=tuple(job.get("spec", {}).get("links", ())),
            submitted_by=Author._parse(job.get("submittedBy")),
            cancelled_by=Author._parse(job.get("cancelledBy")),
            tags=dict(sorted(job.get("spec", {}).get("tags", {}).items())),
            project=job.get("spec", {}).get("project"),
            devices=tuple(dict.fromkeys(use["device"] for use in job.get("devices", ()))),
            devices_omitted=job.get("devicesOmitted", False),
            faults_omitted=job.get("faultsOmitted", False),
            shared_with=tuple(job.get("spec", {}).get("sharedWith", ())),
            readable_by=tuple(job.get("spec", {}).get("readableBy", ())),
            revision=int(job.get("revision", 0)),
            hold=job.get("spec", {}).get("hold", False),
            expired=job.get("expired", False),
            after=tuple(map(int, job.get("spec", {}).get("after", ()))),
            parent=int(job.get("parent", 0)) or None,
            index=int(job.get("index", 0)) if "parent" in job else None,
            items=job.get("spec", {}).get("array", {}).get("size", 0),
            retry_of=int(job.get("spec", {}).get("array", {}).get("retryOf", 0)) or None,
            members=fill(Members, job["members"]) if "members" in job else None,
            setback=enum_name(job.get("setback"), "SETBACK_"),
            script=_script_of(job.get("spec", {}).get("argsJson", "")),
        )


def _script_of(args: str) -> str | None:
    manifest = json.loads(args)["script"] if args.startswith('{"script":{"format":') else {}
    return manifest.get("main")


@dataclass(frozen=True)
class Device:
    """A device. ``size`` counts its qubits or oscillators. ``gates`` is empty if it does not list its native ones."""

    name: str
    domain: str
    size: int
    down: bool
    booked_until: datetime | None
    gates: tuple[str, ...] = ()

    def has(self, needs: Needs) -> bool:
        provider = self.name.partition("/")[0]
        has_gates = not self.gates or set(needs.get("gates", ())) <= set(self.gates)
        return has_gates and self.size >= needs.get("qubits", 0) and provider in (needs.get("providers") or [provider])

    @classmethod
    def _parse(cls, device: Json) -> Self:
        return cls(
            name=device["name"],
            domain=enum_name(device.get("domain"), "DOMAIN_") or "compute",
            size=device.get("size", 0),
            down=device.get("down", False),
            booked_until=parse_time(device.get("bookedUntil")),
            gates=tuple(device.get("gates", ())),
        )


@dataclass(frozen=True)
class Reservation:
    """An entry of the calendar. ``job`` is None for others' windows, maintenance, outages and freed time."""

    device: str
    start: datetime
    end: datetime
    state: str
    job: int | None

    @classmethod
    def _parse(cls, entry: Json) -> Self:
        return cls(
            device=entry["device"],
            start=datetime.fromisoformat(entry["start"]),
            end=datetime.fromisoformat(entry["end"]),
            state=entry["state"],
            job=int(entry.get("job", 0)) or None,
        )


@dataclass(frozen=True)
class Usage:
    """A project's quota of device time. Without a ``period``, usage is never reset.

    A project without a limit has an ``allowance`` of 292 years.
    """

    project: str
    members: tuple[str, ...]
    allowance: timedelta
    used: timedelta
    period: timedelta | None
    period_end: datetime | None

    @classmethod
    def _parse(cls, usage: Json) -> Self:
        quota = usage["quota"]
        return cls(
            project=quota["project"],
            members=tuple(quota.get("members", ())),
            allowance=parse_duration(quota.get("allowance")),
            used=parse_duration(usage.get("used")),
            period=parse_duration(quota.get("period")) or None,
            period_end=parse_time(usage.get("periodEnd")),
        )


@dataclass(frozen=True)
class Fault:
    """A fault. ``affected`` maps each job that the caller may see to what was done to it."""

    id: int
    at: datetime | None
    reason: str | None
    detail: str
    devices: tuple[str, ...]
    affected: dict[int, str | None]

    @classmethod
    def _parse(cls, fault: Json) -> Self:
        return cls(
            id=int(fault["id"]),
            at=parse_time(fault.get("at")),
            reason=enum_name(fault.get("reason"), "REASON_"),
            detail=fault.get("detail", ""),
            devices=tuple(fault.get("devices", ())),
            affected={int(hit["job"]): enum_name(hit.get("action"), "ACTION_") for hit in fault.get("affected", ())},
        )


@dataclass(frozen=True)
class Divergence:
    """The earliest record of a part on which a replay and the live run disagree."""

    epoch: int
    part: int
    index: int
    recorded: str
    replayed: str

    @classmethod
    def _parse(cls, found: Json) -> Self:
        epoch, part, index = (int(found.get(field, 0)) for field in ("epoch", "part", "index"))
        return cls(epoch, part, index, found.get("recorded", ""), found.get("replayed", ""))


@dataclass(frozen=True)
class Replay:
    """The verdict of a replay. ``hash`` is the head of the job's hash chain, in hexadecimal."""

    epochs: int
    hash: str
    divergences: tuple[Divergence, ...]

    @property
    def identical(self) -> bool:
        return not self.divergences

    @classmethod
    def _parse(cls, verdict: Json) -> Self:
        return cls(
            epochs=int(verdict.get("epochsVerified", 0)),
            hash=base64.b64decode(verdict.get("hash", "")).hex(),
            divergences=tuple(map(Divergence._parse, verdict.get("divergences", ()))),
        )
