"""Saves a client's messages to a job.

A send that returns is saved. One that raises Unavailable or is interrupted is owed: all of it is saved before the next
to its part. One that is refused is never sent again. A number that may have been saved is given to no other message.
"""

import operator
import secrets
import threading
import time
from collections.abc import Callable, Iterable, Iterator
from dataclasses import dataclass
from typing import NamedTuple

from ._fork import PerProcess
from ._transport import Transport
from ._wire import Json, check_ints, encode_payload
from .errors import ApiError, Unavailable

_REQUEST_BYTES = 1 << 20
_MESSAGE_OVERHEAD_BYTES = 128
# Every attempt of a request gets these refusals, if one does.
_HOPELESS = frozenset({"invalid_argument", "resource_exhausted"})
# A node gives these only before it has tried to save a request. An older one gives others afterwards too.
_BEFORE_SAVING = _HOPELESS | {"permission_denied"}
# These do not say whether the request was saved.
_UNDECIDED = frozenset({"internal", "unknown"})
# A job takes a message this short and shallow, unless its mailbox is all but full.
_SHORT_BYTES, _SHALLOW = 4096, 100


class Place(NamedTuple):
    """Messages lie in these ``epochs``. Earlier ones of their sender may too, up to ``shared_through``."""

    epochs: range
    shared_through: int


@dataclass(eq=False)
class _Piece:
    """As much of a ``send`` as fits a request. It gets its numbers just before its first attempt."""

    send: object
    messages: list[Json]
    request: Json | None = None
    calls: int = 0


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
        self._begin_afresh()

    def _begin_afresh(self) -> None:
        self._acknowledged: dict[tuple[str, int], int] = {}
        self._owed: dict[int, list[_Piece]] = {}
        self._earlier: list[Sender] = []
        """Those that it has succeeded, and that owe messages."""
        self._saved_epoch = 0
        self._series: int | None = None
        self._last_was_risky = False
        self.mixed = False
        """Says whether it has sent messages of more than one series."""
        self.session = secrets.token_hex(16)

    def send(
        self,
        values: Iterable[object],
        part: int,
        key: int,
        tag: int,
        want_reply: bool,
        series: int = 0,
        listen: Callable[[], object] = lambda: None,
    ) -> Place:
        """The messages share no epoch with those of another ``series``.

        Questions have a series other than 0. One that its job may well reject shares no epoch with any.
        ``listen`` is called before anything is sent, once it is certain under which session.
        """
        # Whatever cannot be encoded must fail here, before its request is in doubt and has to be repeated.
        part, key, tag = map(operator.index, (part, key, tag))
        common = {"job": self._job, "part": part, "key": key, "tag": tag, "wantReply": want_reply}
        payloads = [encode_payload(value) for value in values]
        try:
            for payload in payloads:  # The cluster would see only one request's worth at a time.
                check_ints(payload.get("json", ""))
        except OverflowError as error:
            raise ApiError("invalid_argument", str(error)) from None
        risky = bool(series) and any(map(_is_risky, payloads))
        this = object()
        pieces = [_Piece(this, [common | {"payload": each} for each in group]) for group in _request_sized(payloads)]
        with self._lock:
            try:
                self._transport.check_history(self._recovery, "this message was not sent")
                self._owed.setdefault(part, []).extend(pieces)
                listen()
                self._settle_earlier()
                self._settle(part, leave=len(pieces))
                before, switched = self._saved_epoch, self._series not in (None, series)
                if switched or risky or self._last_was_risky:
                    self.seen_epoch, self.mixed = max(self.seen_epoch, before + 1), self.mixed or switched
                self._series, self._last_was_risky, first = series, risky, self.earliest_epoch()
                self._settle(part)
                return Place(range(first, self._saved_epoch + 1), before)
            except Unavailable:
                raise
            except ApiError as error:
                if error.code == "data_loss":  # The caller has been told, and the lane may lack this session's numbers.
                    self._begin_afresh()
                    self.seen_epoch, self._recovery = 0, self._transport.recovery
                elif _may_be_saved(pieces, error):
                    doubt = "the send may have been saved all the same, and is repeated before the next"
                    raise Unavailable("unavailable", f"{error}; {doubt}") from error
                else:
                    saved = self._saved_of(part, pieces)
                    self._withdraw(part, this, error)
                    if saved:
                        rest = f"the first {saved} messages of this send are saved, and the rest will not be sent"
                        raise type(error)(error.code, f"{error}; {rest}") from error
                raise

    def successor(self) -> "Sender":
        """Returns a sender of another session, whose messages follow all of this one's."""
        with self._lock:
            successor = Sender(self._transport, self._job, self.seen_epoch)
            successor._earlier = [each for each in (*self._earlier, self) if any(each._owed.values())]
            return successor

    def _settle_earlier(self) -> None:
        while self._earlier:
            with (earlier := self._earlier[0])._lock:
                for part in earlier._owed:
                    earlier._settle(part)
            self.seen_epoch = max(self.seen_epoch, earlier.seen_epoch)
            del self._earlier[0]

    def earliest_epoch(self) -> int:
        """The next message is in this epoch or a later one."""
        return max(self.seen_epoch, self._transport.recently()[0])

    def _saved_of(self, part: int, pieces: list[_Piece]) -> int:
        """Counts the messages that are known to be saved."""
        requests = [piece.request for piece in pieces if piece.request]
        return sum(
            message["seq"] <= self._acknowledged.get((request["session"], part), 0)
            for request in requests
            for message in request["messages"]
        )

    def _withdraw(self, part: int, send: object, refusal: ApiError) -> None:
        owed = self._owed[part]
        # A lane lets no number be skipped. Programs know a client by its session, so that stays if it can.
        tried = [piece for piece in owed if piece.send is send and piece.calls]
        if tried and (refusal.code not in _BEFORE_SAVING or _in_doubt(tried, refusal)):
            self.session = secrets.token_hex(16)
        owed[:] = [piece for piece in owed if piece.send is not send]

    def _settle(self, part: int, leave: int = 0) -> None:
        """Saves what is owed, but for the last so many pieces. KeyboardInterrupt can come at any line."""
        owed = self._owed[part]
        while len(owed) > leave:
            piece = owed[0]
            piece.request = request = piece.request or self._number(part, piece.messages)
            try:
                self._save(part, piece, request)
            except ApiError as error:
                if error.code in _HOPELESS:
                    self._withdraw(part, piece.send, error)
                if error.code != "failed_precondition":
                    raise
                self._withdraw(part, piece.send, error)
                advice = "the job's records show whether it arrived, and nothing after it has been sent"
                raise ApiError(error.code, f"an interrupted send is too old to be repeated safely; {advice}") from error
            del owed[0]

    def _number(self, part: int, messages: list[Json]) -> Json:
        done = self._acknowledged.get((self.session, part), 0)
        numbered = [message | {"seq": seq, "acknowledged": done} for seq, message in enumerate(messages, done + 1)]
        return {"session": self.session, "messages": numbered, "afterEpoch": self.earliest_epoch()}

    def _save(self, part: int, piece: _Piece, request: Json) -> None:
        """Goes as fast as the part's backlog allows."""
        messages, stream = request["messages"], (request["session"], part)
        most = len(messages)
        while (done := self._acknowledged.get(stream, 0)) < messages[-1]["seq"]:
            first = done + 1 - messages[0]["seq"]
            some = messages[first : first + most]
            piece.calls += 1
            offer = request | {"messages": some, "partly": "PARTLY_FOR_BACKLOGS"}
            response = self._transport.call("Send", offer, 0, None, None, self._recovery)
            self._saved_epoch = max(self._saved_epoch, int(response.get("epoch", 0)))
            self.seen_epoch = max(self.seen_epoch, self._saved_epoch)
            if unsaved := response.get("unsaved"):
                self._acknowledged[stream] = int(unsaved[0]["seq"]) - 1
                most = max(2 * (self._acknowledged[stream] - done), 1)
                time.sleep(response["retryAfterMs"] / 1000)
            else:
                self._acknowledged[stream], most = some[-1]["seq"], 2 * most


def _may_be_saved(pieces: list[_Piece], refusal: ApiError) -> bool:
    """Says whether some of a send may be saved in spite of a refusal, and a later attempt could save the rest."""
    if refusal.code in _HOPELESS or refusal.code == "failed_precondition":
        return False
    return _in_doubt(pieces, refusal)


def _in_doubt(pieces: list[_Piece], refusal: ApiError) -> bool:
    """Says whether they have had any attempt but one that was surely refused."""
    calls = sum(piece.calls for piece in pieces)
    return calls > 1 or (calls == 1 and (refusal._repeated or refusal.code in _UNDECIDED))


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
