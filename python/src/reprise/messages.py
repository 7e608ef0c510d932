"""Messages to a job, and its replies."""

import secrets
import threading
import time
import weakref
from collections import deque
from collections.abc import Callable, Iterable, Iterator
from dataclasses import dataclass
from typing import Any, Self

from ._listener import Listener
from ._transport import Transport
from ._wire import Deadline, Json, Seconds, decode_payload, encode_payload
from .errors import ApiError, JobEnded
from .records import LogReader
from .views import Status

_REQUEST_BYTES = 1 << 20
_MESSAGE_OVERHEAD_BYTES = 128
# Every attempt of a request gets these refusals, if one does.
_NEVER_SAVED = frozenset({"invalid_argument", "not_found", "resource_exhausted"})
# A lost push looks like a slow job, so a receiver that hears nothing looks in the log, ever more rarely.
_FIRST_LOOK_S, _LAST_LOOK_S = 0.25, 2.0


class Sender:
    """Numbers one session's messages to a job, so that each is saved once and in order."""

    def __init__(self, transport: Transport, job: int) -> None:
        self._transport = transport
        self._job = job
        self._lock = threading.Lock()
        self._acknowledged: dict[int, int] = {}
        self._in_doubt: dict[int, Json] = {}
        self.session = secrets.token_hex(16)
        self.seen_epoch = 0
        """No later message is placed before this epoch."""

    def send(self, values: Iterable[object], part: int, key: int, tag: int, want_reply: bool) -> None:
        common = {"job": self._job, "part": part, "key": key, "tag": tag, "wantReply": want_reply}
        payloads = [encode_payload(value) for value in values]
        with self._lock:
            # Their numbers may be taken, and a new message under one of them would be dropped as a repeat.
            if part in self._in_doubt:
                self._settle(part)
            for group in _request_sized(payloads):
                self._save(part, [common | {"payload": payload} for payload in group])

    def _save(self, part: int, messages: list[Json]) -> None:
        done = self._acknowledged.get(part, 0)
        numbered = [message | {"seq": seq, "acknowledged": done} for seq, message in enumerate(messages, done + 1)]
        epoch = max(self.seen_epoch, self._transport.recently()[0])
        # It is in doubt from here on, since KeyboardInterrupt can come at any line. A retry repeats it unchanged.
        self._in_doubt[part] = {"session": self.session, "messages": numbered, "afterEpoch": epoch}
        try:
            self._settle(part)
        except ApiError as error:
            if error.code in _NEVER_SAVED:
                del self._in_doubt[part]
            raise

    def _settle(self, part: int) -> None:
        request = self._in_doubt[part]
        try:
            response = self._transport.call("Send", request)
        except ApiError as error:
            if error.code != "failed_precondition":
                raise
            self._pass(part)
            advice = "the job's records show whether it arrived, and nothing after it has been sent"
            raise ApiError(error.code, f"an interrupted send is too old to be repeated safely; {advice}") from error
        self._pass(part)
        self.seen_epoch = max(self.seen_epoch, int(response.get("epoch", 0)))

    def _pass(self, part: int) -> None:
        self._acknowledged[part] = self._in_doubt[part]["messages"][-1]["seq"]
        del self._in_doubt[part]


def _request_sized(payloads: list[dict[str, str]]) -> Iterator[list[dict[str, str]]]:
    group: list[dict[str, str]] = []
    total = 0
    for payload in payloads:
        size = _MESSAGE_OVERHEAD_BYTES + sum(map(len, payload.values()))
        if group and total + size > _REQUEST_BYTES:
            yield group
            group, total = [], 0
        group.append(payload)
        total += size
    if group:
        yield group


@dataclass(frozen=True)
class Reply:
    """What a program passed to ``reply``."""

    value: Any
    tag: int
    epoch: int


class Connection:
    """Sends to one part of a job, and receives each of its replies once and in order.

    Replies are pushed, which is quick but can lose some. A part numbers all its replies, so a pushed
    one is taken only if it is the next. Gaps and silences are filled from the job's log.
    """

    def __init__(
        self, transport: Transport, job: int, part: int, status: Callable[[], Status], everyones: bool = False
    ) -> None:
        self._part = part
        self._status = status
        self._everyones = everyones
        self._sender = Sender(transport, job)
        self._log = LogReader(transport, job, ["sent"])
        self._receiving = threading.Lock()
        self._ready: deque[Reply] = deque()
        self._last_number = 0
        self._silence_s = _FIRST_LOOK_S
        self._look_at = 0.0
        if not everyones:
            # Nothing sent from now on is answered earlier, so an old job's log need not be read.
            self._sender.seen_epoch = int(transport.call("GetCluster", {}).get("verifiedEpoch", 0))
            self._log.through_epoch = max(self._sender.seen_epoch - 1, 0)
        self._listener = Listener(transport, self._sender.session)
        weakref.finalize(self, self._listener.close)

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def close(self) -> None:
        """Stops listening for pushes. The job is not told."""
        self._listener.close()

    def send(self, value: object, *, key: int = 0, tag: int = 0) -> None:
        """Sends a message that wants a reply, and returns once it is saved."""
        self.send_all([value], key=key, tag=tag)

    def send_all(self, values: Iterable[object], *, key: int = 0, tag: int = 0) -> None:
        """Sends many messages in few requests."""
        self._sender.send(values, self._part, key, tag, want_reply=True)
        self._look_soon()

    def ask(self, value: object, *, key: int = 0, tag: int = 0, timeout: Seconds | None = None) -> Any:
        """Sends a message, and returns the value of the next reply."""
        self.send(value, key=key, tag=tag)
        return self.receive(timeout).value

    def receive(self, timeout: Seconds | None = None) -> Reply:
        """Returns the next reply. Raises JobEnded once there can be no more."""
        deadline = Deadline(timeout)
        while True:
            with self._receiving:
                if not self._ready:
                    self._take_pushed(deadline.remaining(self._look_at - time.monotonic()))
                if not self._ready and time.monotonic() >= self._look_at:
                    self._look()
                if self._ready:
                    return self._ready.popleft()
            if deadline.passed:
                raise TimeoutError("the job has not replied yet")

    def _take_pushed(self, wait_s: float) -> None:
        pushed = self._listener.take(wait_s)
        for reply in pushed:
            if int(reply["number"]) > self._last_number + 1:
                self._read_log(max(int(later["epoch"]) for later in pushed))
            self._accept(reply, int(reply["epoch"]), mine=True)
        if pushed:
            self._look_soon()

    def _look(self) -> None:
        status = self._status()
        self._read_log(status.end_epoch)
        if self._ready:
            self._listener.reconnect()
        elif status.state.final:
            raise JobEnded(status)
        self._silence_s = min(2 * self._silence_s, _LAST_LOOK_S)
        self._look_at = time.monotonic() + self._silence_s

    def _look_soon(self) -> None:
        self._silence_s = _FIRST_LOOK_S
        self._look_at = time.monotonic() + self._silence_s

    def _read_log(self, through_epoch: int) -> None:
        for block in self._log.blocks(through_epoch):
            if block.get("part", 0) != self._part:
                continue
            for record in block["records"]:
                if address := record["sent"].get("address"):
                    mine = self._everyones or address == self._listener.address
                    self._accept(record["sent"], int(block["epoch"]), mine)

    def _accept(self, reply: Json, epoch: int, mine: bool) -> None:
        number = int(reply["number"])
        if number <= self._last_number:
            return
        self._last_number = number
        # Replies are numbered in order, so no earlier epoch has one that is still unread.
        self._log.through_epoch = max(self._log.through_epoch, epoch - 1)
        if mine:
            self._sender.seen_epoch = max(self._sender.seen_epoch, epoch)
            self._ready.append(Reply(decode_payload(reply.get("payload")), int(reply.get("tag", 0)), epoch))
