"""Saves a client's messages to a job."""

import operator
import secrets
import threading
import time
from collections.abc import Iterable, Iterator
from typing import NamedTuple

from ._fork import PerProcess
from ._transport import Transport
from ._wire import Json, encode_payload
from .errors import ApiError

_REQUEST_BYTES = 1 << 20
_MESSAGE_OVERHEAD_BYTES = 128
# Every attempt of a request gets these refusals, if one does.
_NEVER_SAVED = frozenset({"invalid_argument", "not_found", "resource_exhausted"})
# A job takes a message this short and shallow, unless its mailbox is all but full.
_SHORT_BYTES, _SHALLOW = 4096, 100


class Place(NamedTuple):
    """Messages lie in these ``epochs``. Earlier ones of their sender may too, up to ``shared_through``."""

    epochs: range
    shared_through: int


class Sender(PerProcess):
    """Numbers one session's messages to a job, so that each is saved once and in order.

    In a forked child it is another session, since the lane would drop the child's numbers as repeats.
    """

    def __init__(self, transport: Transport, job: int, seen_epoch: int = 0) -> None:
        self._transport = transport
        self._job = job
        self.seen_epoch = seen_epoch
        """No later message is placed before this epoch."""
        self._recovery = transport.recovery
        super().__init__()

    def _enter_process(self) -> None:
        self._lock = threading.Lock()
        self._begin_session()

    def _begin_session(self) -> None:
        self._acknowledged: dict[int, int] = {}
        self._in_doubt: dict[int, Json] = {}
        self._saved_epoch = 0
        self._series: int | None = None
        self._last_was_risky = False
        self.mixed = False
        """Says whether it has sent messages of more than one series."""
        self.session = secrets.token_hex(16)

    def send(self, values: Iterable[object], part: int, key: int, tag: int, want_reply: bool, series: int = 0) -> Place:
        """The messages share no epoch with those of another ``series``.

        Questions have a series other than 0. One that its job may well reject shares no epoch with any.
        """
        # Whatever cannot be encoded must fail here, before its request is in doubt and has to be repeated.
        part, key, tag = map(operator.index, (part, key, tag))
        common = {"job": self._job, "part": part, "key": key, "tag": tag, "wantReply": want_reply}
        payloads = [encode_payload(value) for value in values]
        risky = bool(series) and any(map(_is_risky, payloads))
        with self._lock:
            try:
                self._transport.check_history(self._recovery, "this message was not sent")
                # Their numbers may be taken, and a new message under one of them would be dropped as a repeat.
                if part in self._in_doubt:
                    self._settle(part)
                before, switched = self._saved_epoch, self._series not in (None, series)
                if switched or risky or self._last_was_risky:
                    self.seen_epoch, self.mixed = max(self.seen_epoch, before + 1), self.mixed or switched
                self._series, self._last_was_risky, first = series, risky, self.earliest_epoch()
                for group in _request_sized(payloads):
                    self._save(part, [common | {"payload": payload} for payload in group])
                return Place(range(first, self._saved_epoch + 1), before)
            except ApiError as error:
                if error.code == "data_loss":  # The caller has been told, and the lane may lack this session's numbers.
                    self._begin_session()
                    self.seen_epoch, self._recovery = 0, self._transport.recovery
                raise

    def successor(self) -> "Sender":
        """Returns a sender of another session, whose messages follow all of this one's."""
        with self._lock:
            for part in list(self._in_doubt):
                self._settle(part)
            return Sender(self._transport, self._job, self.seen_epoch)

    def earliest_epoch(self) -> int:
        """The next message is in this epoch or a later one."""
        return max(self.seen_epoch, self._transport.recently()[0])

    def _save(self, part: int, messages: list[Json]) -> None:
        done = self._acknowledged.get(part, 0)
        numbered = [message | {"seq": seq, "acknowledged": done} for seq, message in enumerate(messages, done + 1)]
        # It is in doubt from here on, since KeyboardInterrupt can come at any line. A retry repeats it unchanged.
        self._in_doubt[part] = {"session": self.session, "messages": numbered, "afterEpoch": self.earliest_epoch()}
        self._settle(part)

    def _settle(self, part: int) -> None:
        """Saves the messages that are in doubt, as fast as their part's backlog allows."""
        request = self._in_doubt[part]
        messages = request["messages"]
        most = len(messages)
        while (done := self._acknowledged.get(part, 0)) < messages[-1]["seq"]:
            first = done + 1 - messages[0]["seq"]
            some = messages[first : first + most]
            response = self._offer(part, request | {"messages": some, "partly": "PARTLY_FOR_BACKLOGS"})
            if unsaved := response.get("unsaved"):
                self._acknowledged[part] = int(unsaved[0]["seq"]) - 1
                most = max(2 * (self._acknowledged[part] - done), 1)
                time.sleep(response["retryAfterMs"] / 1000)
            else:
                self._acknowledged[part], most = some[-1]["seq"], 2 * most
        self._pass(part)

    def _offer(self, part: int, request: Json) -> Json:
        try:
            response = self._transport.call("Send", request, 0, None, None, self._recovery)
        except ApiError as error:
            if error.code in _NEVER_SAVED:
                del self._in_doubt[part]
            if error.code != "failed_precondition":
                raise
            self._pass(part)
            advice = "the job's records show whether it arrived, and nothing after it has been sent"
            raise ApiError(error.code, f"an interrupted send is too old to be repeated safely; {advice}") from error
        self._saved_epoch = max(self._saved_epoch, int(response.get("epoch", 0)))
        self.seen_epoch = max(self.seen_epoch, self._saved_epoch)
        return response

    def _pass(self, part: int) -> None:
        self._acknowledged[part] = self._in_doubt[part]["messages"][-1]["seq"]
        del self._in_doubt[part]


def _is_risky(payload: dict[str, str]) -> bool:
    (text,) = payload.values()
    return len(text) > _SHORT_BYTES or text.count("[") + text.count("{") > _SHALLOW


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
