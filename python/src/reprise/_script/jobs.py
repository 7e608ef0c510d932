"""A script's calls of the API, and its handles on other jobs."""

import math
import operator
import shutil
import weakref
from collections.abc import Callable, Iterable, Iterator
from typing import IO, Any

from .._line import JobLine
from .._pickling import Recipe
from .._sender import _request_sized
from .._transport import Transport
from .._wire import Deadline, Json, Seconds, decode_payload, encode_payload
from ..errors import JobEnded
from ..job import Job
from ..messages import Connection, Reply
from ..views import Status
from . import host
from .strands import MAIN, SHARED, Strand, here

# A process that multiprocessing spawns runs the script's top level before it has a strand.
_SHARED_READS = ("ListDevices", "DescribeDevice", "WhoAmI")
_FOLLOW_PAUSE_S = 0.25


def timeout_of(deadline: Deadline) -> float | None:
    left = deadline.remaining(math.inf)
    return None if left == math.inf else left


class ScriptTransport(Transport):
    """Has the host make each call, and record its answer."""

    def __init__(self) -> None:
        self.recovery, self._pool = 0, None

    def _recipe(self) -> Recipe:
        return ScriptTransport, ()

    def close(self) -> None:
        """It has no connections of its own."""

    def recently(self) -> tuple[int, str]:
        return 0, ""

    def _responses(self, method: str, request: Json) -> list[Json]:
        # Neither is the same in a continuation.
        what = {
            key: value for key, value in request.items() if key != "requestId" and (key, value) != ("job", host.JOB)
        }
        place = None
        if here.strand is None and method in _SHARED_READS:
            place = f"{MAIN}/{SHARED}{method}.{host.digest(str(what)).hex()[:16]}", 0
        responses: list[Json] = host.ask("call", {method: what}, place, name=method, body=request).answer
        return responses

    def call(self, method: str, request: Json, *_: Any, **__: Any) -> Json:
        return self._responses(method, request)[0]

    def stream(self, method: str, request: Callable[[], Json], *_: Any, **__: Any) -> Iterator[Json]:
        """An answer is recorded whole, so a log is followed by reading on until its job has ended."""
        while (asked := request()).get("follow"):
            if Status._parse(self.call("GetJob", {"job": asked["job"]})["job"]).state.final:
                break
            yield from self._responses(method, asked | {"follow": False})
            host.ask("sleep", timeout=_FOLLOW_PAUSE_S)
        yield from self._responses(method, asked)


def amend_own_job(change: Json) -> None:
    """Has places of its own, so that a continuation with other tags still borrows its outcomes."""
    strand = host.strand()
    host.ask("amend", change, (f"{strand.name}/amend", strand.next("amend")), body=change)


class ScriptJob(Job):
    def __init__(self, transport: Transport, status: Status, recovery: int | None = None) -> None:
        self._transport, self._line, self.id = transport, JobLine(transport, status, 0), status.id
        self._senders = _Senders(status.id, 0)

    def _status_by(self, deadline: Deadline) -> Status:
        return self.status()

    def _final_status(self, deadline: Deadline) -> Status:
        asked = host.ask("call", {"Wait": {"job": self.id}}, name="Wait", job=self.id, timeout=timeout_of(deadline))
        return self._line._take(asked.answer[0])

    def _fetch(self, sha256: str, file: IO[bytes]) -> None:
        asked = host.ask("call", {"Download": sha256}, name="Download", job=self.id, body=sha256)
        with host.fetched(asked) as stored:
            shutil.copyfileobj(stored, file)

    def send(self, value: object, *, part: int = 0, key: int = 0, tag: int = 0) -> None:
        self._senders.send([value], part, key, tag)

    def connect(self, part: int = 0, *, hear: Iterable[Job | int] = ()) -> Connection:
        jobs = [self.id, *(job.id if isinstance(job, Job) else job for job in hear)]
        return _Connection(self._transport, jobs, part, int.from_bytes(host.digest(host.strand().child("line"))[:7]))


class _Senders:
    """Numbers each strand's messages apart, so that a resume repeats one that is in doubt under the same number."""

    def __init__(self, job: int, connection: int) -> None:
        self._job, self._connection = job, connection
        self._of: weakref.WeakKeyDictionary[Strand, dict[int, Json]] = weakref.WeakKeyDictionary()

    def send(self, values: Iterable[object], part: int, key: int, tag: int) -> Json:
        """Returns the ``name`` of the sender, and the epoch through which the job ``has`` its earlier messages."""
        part, key, tag = map(operator.index, (part, key, tag))
        common = {"job": self._job, "part": part, "key": key, "tag": tag, "wantReply": bool(self._connection)}
        payloads, senders = [encode_payload(value) for value in values], self._of.setdefault(host.strand(), {})
        if part not in senders:
            senders[part] = host.ask("send", {"job": self._job}, session=self._connection).answer | {"sent": 0}
        sender = senders[part]
        before = {"name": sender["session"], "has": int(sender["afterEpoch"])}
        for group in _request_sized(payloads):
            numbered = enumerate(group, sender["sent"] + 1)
            messages = [
                {"payload": each, "seq": seq, "acknowledged": sender["sent"]} | common for seq, each in numbered
            ]
            request = {"messages": messages, "session": sender["session"], "afterEpoch": sender["afterEpoch"]}
            saved = ScriptTransport().call("Send", request)
            sender.update(afterEpoch=saved.get("epoch", sender["afterEpoch"]), sent=sender["sent"] + len(group))
        return before

    def renew(self) -> None:
        self._of.pop(host.strand(), None)


class _Connection(Connection):
    def __init__(self, transport: Transport, jobs: list[int], part: int, id: int) -> None:
        self._transport, self._jobs, self._part, self._id = transport, jobs, part, id
        self._senders = _Senders(jobs[0], id)

    def _recipe(self) -> Recipe:
        return _Connection, (self._transport, self._jobs, self._part, self._id)

    def close(self) -> None:
        """Nothing is pushed to it."""

    def send_all(self, values: Iterable[object], *, key: int = 0, tag: int = 0) -> None:
        self._senders.send(values, self._part, key, tag)

    def ask(self, value: object, *, key: int = 0, tag: int = 0, timeout: Seconds | None = None) -> Any:
        deadline = Deadline(timeout)
        host.check_fits(decode_payload(encode_payload(value)))
        try:
            return self._receive(deadline, self._senders.send([value], self._part, key, tag)).value
        except BaseException:
            self._senders.renew()  # Only its address can tell a late answer from the next one.
            raise

    def receive(self, timeout: Seconds | None = None) -> Reply:
        return self._receive(Deadline(timeout), {})

    def _receive(self, deadline: Deadline, sender: Json) -> Reply:
        fields = {"session": self._id, "body": self._jobs, "timeout": timeout_of(deadline)} | sender
        match host.ask("receive", {"jobs": self._jobs}, None, **fields).answer:
            case {"reply": reply}:
                return Reply(decode_payload(reply.get("payload")), int(reply.get("tag", 0)), int(reply["epoch"]))
            case {"ended": job}:
                raise JobEnded(Status._parse(job))
        raise TimeoutError("the job has not replied yet")
